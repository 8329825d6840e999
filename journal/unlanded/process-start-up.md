# Starting, sizing and ending processes

**Measured on code that did not land** (see [the index](README.md)). These paragraphs continue [process-start-up.md](../process-start-up.md).

## Rolling restarts

With 150 roots and 20 replicas, 701 leaves then ran into that timeout, since most roots use other replicas.

| Option | Verdict |
| --- | --- |
| Every root connects once to every new leaf | A root cannot see that a leaf outside its subset has restarted. |
| A root's registry record gives its subset size | It would change a record that older nodes read. |
| **Chosen:** the leaf computes each root's subset, assuming the worker count of the connected roots | A fourth replica that no root used was ready 0.1 s after its announcement, against 10.1 s. |

## Overlapping the steps of a root's start

A root that restarted under traffic on separate machines warmed up for 7.3 s, and then read journals until their timeout of 5 s. A timeline of its threads
on one machine showed more: 3 s before the warm-up began, 2.5 of 4 cores busy in the API's part of it, and 1.5 s of waiting for an almost idle compiler.

Now the warm-up starts before the store and the registry connect, its engine and API calls run at once, and the journals are read meanwhile. It makes 250
engine calls in place of 500, and 300 health checks. Three alternating starts on 4 cores of a busy machine, with a 1 GB heap and short journals:

| Build | Wall s | CPU s |
| --- | --- | --- |
| 2996646a | 15.6, 14.0, 14.1 | 38.9, 37.0, 38.1 |
| Overlapped | 10.5, 11.1, 10.6 | 34.9, 36.6, 34.9 |

- The earlier start alone gained nothing in one pair, 14.9 s against 13.2. More compiler threads gained nothing either.
- The start is now bound by CPU time. C2 has about 40% of it, over 2,800 compilations, of which no method has more than 0.6 s.
- Not built: pre-touching the heap in the background. It costs 4 CPU s per GB of new pages, and few idle cores are left to hide that.
- A slow warm-up now outlasted the server's maximum connection age, which failed the start. Its port no longer limits the age.
