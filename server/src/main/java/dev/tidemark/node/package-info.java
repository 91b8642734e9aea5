/**
 * One running node: the threads, clocks and connections that the role logic is kept free of.
 *
 * <p>One control thread hears the cluster and starts or stops a worker thread for each role. It
 * never waits for the source or for a worker, so a slow role is not taken for a dead node. A worker
 * that meets a passing failure throws its state away and starts over, exactly as a successor on
 * another node would. Any other exception is a bug, and stops the process.
 *
 * <p>{@link dev.tidemark.node.Node} is the entry. Each turn its {@code RoleSupervisor} apply the
 * cluster state to the {@code Gates}, which limit connections to the source, and to the {@code
 * Workers}. A {@code RoleHealth} gathers what the node says about itself.
 */
@NullMarked
package dev.tidemark.node;

import org.jspecify.annotations.NullMarked;
