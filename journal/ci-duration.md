# The duration of CI

`.ci/run` of commit 6331c605 took 15 minutes on 32 cores that also ran other builds. Its processes used about 6,250 s of CPU time, sampled every
1.5 s, so the limit is 3.3 minutes. The cores were mostly idle, because Maven starts a module only after its dependencies' tests.

| Step on the critical path | Time | Why |
| --- | --- | --- |
| The quick build, then `core`, `reuse` and `transport` | 2.0 min | Static analysis and tests, one module after another |
| `store` | 3.3 min | One class of 97 s, run for Redis and then for Valkey |
| `store-server` | 3.8 min | 878 s of classes that mostly wait for elections; the longest takes 183 s |
| `cli`, and compiling `system-test` | 0.4 min | |
| `system-test` | 5.5 min | 1,730 s of classes in 6 JVMs, which with their clusters kept about 13 cores busy |

The promise check ran beside them for under 6 minutes. Three minutes of that are its byte windows of 600 requests at 10 per second.

The first guess was that sleeps or the start of clusters had to shrink. Neither is needed once these steps overlap.

| Option | Result |
| --- | --- |
| More JVMs for `system-test` | Gains at most 3 minutes, and takes CPU time from the tests with deadlines. Not tried. |
| The Maven extension `maven-turbo-builder`, which starts a module once its dependencies are packaged | Version 0.13 could not be resolved, so it is unmeasured. |
| Build once, then test each module against a staged repository | Maven 3 resolves only from the reactor or a repository. A module that was once installed would take precedence, and old code would be tested. Not tried. |
| **One reactor and output directory per module** | Without static analysis, the largest build takes 17 s on 4 cores. All 17 builds and the linters take 570 s of CPU time, against 330 s for one build. |

`bin/test` uses the last, with the linters as one more job at a low priority. The same mechanism runs one module alone: on 4 cores, `leaf` takes
10 s and `root` 66 s, including the build. Six concurrent jobs also worked with a local repository that only `bin/build` had filled.

The number of concurrent clusters is unchanged, but they now run beside the other modules and the promise check. The check gets the higher priority.

## Expected failures

An expected failure that passes fails the build. Most use a simulated clock or none. Two depended on an event that they did not check:

- `SlowClientTest` slept for 1 s so that the kernel would deliver a request. It now waits until the socket's receive queue holds it.
- `ValkeyStandaloneSafetyTest` assumed that a restarted replica had inherited the list of replicas. It now asserts that.
