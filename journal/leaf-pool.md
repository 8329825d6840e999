# The pool of leaves

## Problem

Every partition had the same number of replicas, fixed by hand. At full size a frame of the lightest model took about 205 µs of a leaf's process and one of the heaviest 410, plus 200 µs of tunnel each.
Two heavy partitions with slow hosts set the goodput while the leaves were 42% idle. A dead leaf stayed a hole until someone acted, and adding a partition made every response incomplete for 5.5 s.

About 300 leaves start within seconds, and a table takes 30 to 80 s to load, at twice the leaf's CPU time. So the first assignment has to be nearly right, and moves rare.

## Decisions

The rejected options were reasoned about and not built, unless a figure is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who decides | One pooled leaf, under an ephemeral lock | Each leaf by compare-and-set: 300 rounds of conflicts. A registry member: an existing ensemble runs none of our code. A new role: one more thing to run. |
| How loads reach it | An ephemeral report per leaf, which only the controller polls | A field of `LeafRecord`: earlier releases refuse unknown keys, and would see the leaf as offline. Watches: 450 wake-ups per report. |
| Where the zone is | In the name of a second znode among the endpoints | In the endpoint's name: earlier roots skip it. In its data: 300 reads per root and change, where one listing suffices. |
| The first estimate | The controller imports each model once | Storing it at publication: older versions lack it. The file's size alone: a linear model's bucket weights are large and cheap. It remains for files over 8 MiB. |
| A move | A second `ModelManager`, which shares the tables | One manager with two targets: the old partition must keep following rollbacks for the 80 s, so each of its rules would have needed a second case. |
| A new partition | An ephemeral marker of the deploying command | A root's own rule of "never seen ready": after a restart it would silently omit a partition that is down. A durable flag: a partition whose leaves never start would be omitted for good. |

**A move must not shrink the resident set.** A leaf whose tables do not fit asks the publishers for fewer rows, for the whole cluster. So a mover estimates both tables by their numbers of
features, and leaves its partition first if they might not fit.

**Work is a sum of rates times a low percentile of costs.** Utilization itself follows the hosts: a slow leaf shifts frames to its peers, and each of its frames looks more costly. The sum of a partition's frames does not
change, and stolen time only ever adds to a cost. In `PoolControllerTest`, a third of the leaves lose 20 to 60% for a minute at a time, at 40% load. Eight seeds of 20 minutes had no move.

## Wrong guesses

- **I took stolen time for noise.** The first full-size run showed that it lasts for minutes on the worst hosts, and saturated two partitions. So a partition whose frames have queued for 30 s now counts its leaves at their measured speed, and a donor always does.
  The speed comes from the elapsed scoring time, which needs no `/proc/stat` and also sees other causes.
- **My first estimate had the heaviest model at twice the lightest.** With the tunnel it is 1.5 times, and the linear model of 31% costs as much as the trees of 35%. After a fit to that run, the estimates are 370 and 638 µs. The serving threads' own
  time has the same bias, which would have starved the light partitions, so the controller adds 100 µs per frame. That is a compromise between a tunnel and a plain network card.
- **A saturated partition understates its work,** because it scores only what it can. A new partition stopped growing at 4 of about 7 leaves in the test's model. A rise that lasts for three samples now counts before the median has followed.
  The model was at fault too: it let a leaf score beyond its capacity.
- **I expected reserves to make the order of deployments irrelevant.** Models of cost 6, 3 and 9, deployed one by one to 18 waiting leaves, get 7, 4 and 7. No reserve can know of a heavier model to come.
- **Kustomize renamed the first store shard's `serviceName` to the second's,** when both came from a base with the first's name. The API server accepted that. Both shards now rename the base.

## Measurements

On 4 cores of a shared machine, at a load average of 30 to 70 on its 32. Processes that share cores have no capacity of their own, so a `steal` event paused every leaf for a nominal 85% of its time. A saturated leaf still used about 30% of a core.

| `pool-capacity`, in the order of the runs | even | pool | even | pool | even | pool |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Complete over the ramp from 150 to 700/s | 85.8% | 99.3% | 86.9% | 99.8% | 76.5% | 97.9% |
| The most complete responses per second | 450 | 695 | 515 | 694 | 440 | 628 |

The heavy model had 5 leaves instead of 3, so the limit is a gain of 1.67. The ramp ended before it in two runs. With 600 trees in place of 1,200, neither layout lost a response up to 500/s.
The main job's models differ less: at 300 leaves, the estimates give the heaviest partitions about 9 and the lightest 5 or 6, in place of 7 or 8.

| Run | Result |
| --- | --- |
| `pool-faults`, twice | The replacement served 29 and 26 s after the kill, and all 7,948 responses were complete. In the first, the killed leaf was also the controller. |
| Two of a heavy partition's five leaves killed at 480/s, once | It got one of the other partition's three. 98.1% were complete, with 93.5 to 98.7% in the first five periods of 6 s, and 97.3 to 99.96% in the last six. Eight leaves had been little more than enough. |
| `zone-loss`, twice | 0 and 30 of 12,038 were incomplete, none at the loss itself. The second run fails the target of 0.1%. Its losses came while the zone's JVMs warmed up on the same cores, and none had a leaf as its cause. |
| A zone's loss with paused leaves, meant to be at 60% of their capacity, once | **48% complete, also before the loss.** Its processes needed 16 ms per request at 270/s, which is more than the 4 cores, so it was overloaded throughout. `FleetTest` has the case in the simulation, with fixed replicas. |
| 300 leaves and 150 roots, as registry clients in one JVM, once | Roots knew all partitions after 3.9 s, with 9 updates each. The reports woke no root, and raised the members' CPU time from 0.9 to 1.1 ms per node and second. |

## The independent check

A model that wrote none of the pool read its code against docs/pool.md and docs/guarantees.md, and ran each case once on 3 to 7 cores of a shared machine. The runs were `pool-faults` with 8 leaves,
40 requests per second of 300 candidates, a deadline of 1 s, and two leaves killed to cause a move. Delayed publishers stretched it to 4 s or more, and a script injected the fault when the mover logged its load.

| During the move | Complete, of about 2,580 | Observed |
| --- | --- | --- |
| Canaries, promotions and rollbacks of both models | All | The mover followed its old partition's rollouts. A canary selected the first mover, so another leaf moved. |
| The controller killed and restarted, or paused for 20 s | All, in both runs | The move ended, and a successor took over after 12 s. |
| The active publisher killed, and later the moved leaf | All | The load took 7 s. The leaf restarted in its new partition. |
| The registry killed just after a rollback, before the fix | All but 41, refused at the start on cold JVMs | **The mover left its partition 5 s into the outage,** and could not register for the new one. |
| The same, after the fix | All | It moved when the registry returned. |

No run had a wrong score, a stale row or a leaf above 0.53 times its required bytes. Which features a leaf receives was checked only by reading the code.
With the registry, root and commands of 6331c605, six pooled leaves went through two moves, canaries, rollbacks and a restart. All 1,944 responses were exact, and 55 listed the partition that was being added as missing.
`zone-loss` failed on 4 shared cores, with 62 of 12,038 incomplete. Its worst 10 s included the zone's restart.

| Fixed | Test |
| --- | --- |
| A mover without the registry served no partition until that returned, and the controller could not cancel its move. It now waits for its assignment. Cancelling instead would discard a long load at every election of the registry. | `PoolScenarioTest.moverWithoutTheRegistryServesItsOldPartitionUntilTheRegistryReturns` |
| A mover whose load had failed did not count as moving. So it was not called back when its partition lost a replica, and left once a retry succeeded. | `PoolPlannerTest.moveWhoseLoadHasFailedIsCancelledWhenTheOldPartitionLosesAReplica` |

A move still ends without the controller's approval. Approval would cover the 12 s without a controller, but not the 10 s until a crash is noticed, and either equals a crash just after the move.

## Left open

- The apportionment minimizes the load with all zones up. One that minimized it after a zone's loss would avoid 2, 4 and 7 replicas, and cost goodput the rest of the time.
- With exactly two leaves per partition nothing can move, so two replicas in one zone stay there.
- A canary that selects a leaf within a second of the end of its move loses that leaf. `rollout start` selects another.
