# Shadow canaries

## Problem

A canary by user compares different users, so it cannot say whether two versions rank one request alike, and its users see the
version before anything is known about it.

## When the shadow is sent

| Option | Outcome |
| --- | --- |
| With the request's own frames | Rejected. Building its payload and scoring it would delay the response. |
| One frame that the leaf scores with both versions | Rejected. It needs a payload for the union of two signatures, and the reply waits for both. |
| A second fan-out of the same snapshot, after the response | Chosen. It reuses trimming, row reuse and the byte budget, and its latency is that of a real call. |

## Dropping it first

Admission control reacts only to a standing queue, which is too late for optional work. So a shadow starts only if its lane would take a
new request at once and the response took under half of its deadline, and it uses only a connection with nothing in flight. That
bounds it at one frame per connection. In `ShadowScenarioTest`, a shadow of 20 ms against a stable 1 ms costs no response.

A request can still wait behind a shadow frame, until [its time limit](bugs/record-22-slow-shadow.md). A second thread pool on the leaf
would remove that wait, at the price of answers out of order. It was not built.

## A wrong guess

In 1 of 1,000 random fault schedules with shadows, a root refused a request without being overloaded. The guess was that a shadow's
replies, as latency samples of their partition, had caused it. Ignoring them changed nothing: both replicas of that partition were slow,
and no late reply was a shadow's. The exception for shadows was removed again.

26,000 further schedules with shadows had no such refusal. Directed ones, which pause, isolate and slow both replicas of one partition up to ten
times in 2 s, had it in 2 of 15,000 with a shadow and in 7 of 15,000 without. So shadows are not the cause. Any window with an expired frame
counted as growth of the partition's queue, and a stall's backlog expires too, but only once. An expiry now counts only after a window
that had one. The same schedules then gave 0 and 2 refusals, which remain. In one, successive faults raised even the quickest answer's
delay from 85 to 125 to 142 ms within 760 ms, as a queue would. In the other, backlogs expired in three windows in a row.
