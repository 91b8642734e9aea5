# Making `core` smaller

## The problem, and how we knew

0.6.0 was to be smaller than 0.5.0's 69,227 lines, and had 71,788. `core` is half of that, so it was to give 2,000,
with no change to behaviour, stored bytes or output bytes. **It gave 508**, 27 of them in its callers.

We read the main sources outside `upgrade`, scanned the bytecode of all modules for members that no main source uses,
and searched for repeated runs of four lines.

## What went

| | lines |
|---|---|
| Constructors and code that only tests used. The tests have them in `Fixtures` and `MutedOutput`, so the repository is no smaller for it. | 282 |
| Five arguments that passed through every output and codec became `CopiedRows`. `Rows` and `Labels` went into the types that they served. | 82 |
| Logic that was written several times (all shards' lanes, a heartbeat's position, a description's name, whether a lane is being read), and empty listeners | 78 |
| Dead code: `Aborted`, and three methods | 33 |
| A start gets its base where it is made, not in a later pass | 18 |
| `Config.table` built each table's settings twice, for a field that only a test read from it | 15 |

One find on the way: the test of a staged chunk's saved bytes covered the unsalted version 2, which only tests still wrote.
It now covers version 3.

## Wrong guesses

- **That the removed mechanisms had left much behind.** Salvage, `"auto"` and restated rows left one dead record of 16 lines.
- **That 35,000 lines must repeat themselves.** The repeated runs are lists of fields and arguments, not logic.
- **That the rest would still give 1,000.** A shared helper costs nearly what its two or three copies did.

## Weighed and kept

The figures here are estimates.

| option | lines | why not |
|---|---|---|
| Generate the records' withers | 230 | It takes an annotation processor, and the code would only leave the count. |
| Build progress reports as JSON trees, without `LaneReport` | 90 | Every node decodes every report, and a tree of thousands of lanes is a risk for a heap of 32 MiB. Not measured. |
| Drop `CopyView`, which only `LaneCopy` implements | 90 | It keeps planners from changing a lane, and lets them be tested alone. |
| Stop reading LZ4 chunks and runs | 55 | Releases up to 0.3.0 wrote them, and a backlog's marks may point at them. |
| Put a repair's deletes first only in `Reconciler`, and not again in `OutputSplitter` | 45 | The order is the same, but the splitter's pass decides where arrow records are cut. Take it when those may change. |
| Make the ports' default methods abstract | 35 | The fakes would grow by more. |
| `import module java.base` | over 1,000 | It simplifies nothing. |

What is left of `core` is features, checks and measured optimisations. It gets much smaller only by giving one of those up.
