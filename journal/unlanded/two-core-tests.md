# The tests on two cores

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [two-core-tests.md](../two-core-tests.md).

## Time and memory

Commit 729a25e9 passed twice on 2 cores, in 63 and 64 minutes, with a peak of 13.6 GB of anonymous memory. The other cores were busy. The aims were
25 minutes and 8 GB. Each figure below is one run.

| Change | Before | After |
| --- | --- | --- |
| Maven without C2, for three modules | 75 s, 133 CPU s | 56 s, 70 CPU s |
| That, two modules at once, and two forks for the stores' tests, which left the cores 60 to 80% idle: all modules but `system-test` | 17 minutes | 11 minutes |
| A cold cluster of 8 nodes starts without pre-touching | 38 s, while writing class lists | 28 s |
| Also without C2 | 28 s | 22 s |
| Also with a class data sharing archive, which takes 18 s to write. Not adopted. | 22 s | 21 s |
| Without bytecode verification instead. Not adopted. | 22 s | 22 s |
| `ClusterLifecycleTest`, with store nodes that use neither C2 nor pre-touching | 455 s, 13.6 GB | 379 s, 7.3 GB |
| The first learning-to-rank example without warm-up | 82 s | 53 s |

The heaps of Maven and of the tests now have fixed limits. With 1 GB for the system tests, a run peaked at 6.5 GB up to and including the largest
cluster, but `CanaryVerdictTest` took twice as long, so they get 1.5 GB. The aim for the time was missed by a factor of two. The system tests start about 35
clusters of 5 to 13 JVMs, at 3 to 5 CPU seconds per JVM, and the simulations compute for 8 minutes. Both cores are busy for most of that, so
more concurrency cannot gain much. Fewer clusters, one registry member or fewer schedules would, but each loses coverage.

## Failures on the way

- `bin/test` exported the serial collector in `MAVEN_OPTS`, and the release test's `bin/build` added the parallel one, so its JVM did not start.
- One run of `BenchCommandsTest` was idle for 300 s and then passed. The only timeout of that length that does not fail the test was the delay of
  `HttpServer.stop` in `DriverGroup`. A small program did not reproduce the stall in 1,834 attempts. The group now waits for its own handlers instead.

## Result

Three runs of 81ab915 passed, each on a fresh clone and on its own two cores of a larger machine, at the same time. They took 52 to 53 minutes. The one whose
memory was read peaked at 7.4 GB.
