/**
 * The configuration file, read once into plain values. Every key is checked when the file is read,
 * and no message repeats a value that could hold a password.
 */
@NullMarked
package dev.tidemark.config;

import org.jspecify.annotations.NullMarked;
