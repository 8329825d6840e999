# Scorer warm-up

Until C2 compiles a Vector API loop, the loop allocates every vector. A leaf must not serve in that state, 80 leaves start
together on one machine, and a new model version must not bring that state back.

Figures are from `WarmUpMeasurement` on a busy shared AMD EPYC with JDK 25.0.3: CPU seconds of the whole process for
`compile` and `warmUp`, with the largest tree and linear models of the main job. They are single runs, except the last row.

| Option | Trees | Linear | Second model |
| --- | ---: | ---: | ---: |
| Score the real model for 0.5 s | 1.8 | 2.1 | 0.5 |
| Synthetic models until a round allocates nothing, default JVM options | 2.5 | 6.0 | |
| With `dontinline` for the kernels only | 2.6 | 3.1 | |
| With `CompileThresholdScaling` 0.02 for the kernels only | 1.1 | 1.4 | |
| Both | 1.1 | 1.3 | |
| Both, scaling 0.005 | 1.0 | 1.0 | |
| Both, scaling the whole package, and 30 more rounds | 1.4 | 1.7 | |
| **Chosen:** both at 0.02, every batch size in every round (3 runs) | 1.0 to 1.2 | 0.9 to 1.1 | 0.01 |

C2 needs only 70 to 80 ms for all kernels of a scorer. With the default thresholds the cost is in getting there:
600 to 1,100 slow rounds instead of about 20. Scaling by 0.005 gained little, and leaves C2 a profile of a few calls.

## Decisions

- **The end is observed.** Two rounds without allocation prove that every kernel is compiled. After the fixed 0.5 s, the
  first batches took 5 ms in some runs and 0.5 ms in others.
- **The models are synthetic.** They take every loop of every kernel zero, one and several times, whatever the real model
  reads. A property test then scores random models and requires zero allocation. In two real leaves, the compilation log
  showed no scoring method deoptimized by a canary.
- **The scalar code around the kernels is left to real traffic.** The first 10 batches take about 1 ms each, and the next 90
  take 0.3 to 0.6 ms. Warming it up cost 0.3 CPU seconds more and gained little.

## What failed

- **Fixed 20 ms pauses after 100 rounds** took 11 to 20 s with the default thresholds, which the rounds had not reached yet.
  A pause is now three times the preceding round.
- **Early compilation made slower kernels:** 65 µs per frame instead of 51. The JDK's segment load had no type profile yet,
  so two virtual calls per vector remained. They allocate nothing, so the warm-up did not notice. Kernels now cast their
  segments to a constant class, and take 43 µs with either threshold.
- **An endless deoptimization loop.** One scalar loop served int32, int64 and float64 columns, with a switch inside. After
  a warm-up with all three, a model of 200 int32 columns hit a `profile_predicate` trap after every recompilation, and took
  18 ms per frame. Either `-XX:-UseProfiledLoopPredicate` (124 µs) or one loop per type (62 µs) ends it. Both are in
  place, because other loops have the same shape and the option cost nothing on the main job. Only timing other type mixes
  found this.
- **128-bit vectors never stopped allocating** on x86 while the kernels used masks and permutes of two long lanes. They
  avoid those at that width, and the tests run at the native width, 256 and 128 bits. No Arm CPU was available to test on.
- **The allocation test failed intermittently** by 24 bytes. That was the boxed key of a category code lookup, which only
  escape analysis removes; excluding the lookup from compilation reproduced it. The test leaves that encoding out.
