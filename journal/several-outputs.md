# Models with several outputs

**Problem.** Multi-task networks and multi-class trees imported and scored offline, but a reply, a result and both APIs had one score per
candidate. The responses of models with one output had to keep their bytes, and their path its cost.

| Decision | Options | Why |
| --- | --- | --- |
| Where the names travel | In each reply (chosen), or once in the leaf's announcement | A draining version still answers frames after its successor's announcement, and two versions with one signature may differ in their outputs. A root would need a history of announcements per connection, and a slip would put a score under the wrong name. Three names are about 25 bytes beside 10,800 bytes of scores. |
| The reply's format | A frame type of its own (chosen), or a count in the fixed fields | One output keeps its bytes, and an earlier root cannot misread the frame. |
| Who applies a request's selection | The root (chosen), or the leaf | The ranking, the feature log and the canary's samples read outputs that the response omits, and frames stay equal across requests. The cost: a leaf sends 4 bytes per candidate for each unselected output. |
| A version that lacks a requested output | 400 (chosen), or an absent key | A root learns the outputs only from replies, so it cannot tell a typing error from a canary. An absent key in a complete response is a silent default. `rollout start` keeps the case from arising by accident. |
| A key such as `feed.click` | Resolved against the deployed models (chosen), or against the results | Model names may contain dots. Against the results, the output `click` of `feed` would have stood in for a model `feed.click` whose partition had failed. |
| The feature log | An entry per output, with an added key (chosen), or a nested object | Readers of format 1 keep working, and `unnest(_scores)` gives one row per score as before. |
| Canary analysis | Checks per output (chosen), or of all scores pooled | Pooled, one broken head of 12 moves the distance by at most 1/12, under the limit of 0.25. |

**Memory.** A root reserved 4 bytes per candidate and partition for scores. At 256 outputs, 20,000 candidates and 40 partitions, one
request would hold 819 MB unaccounted. It now reserves by the outputs of each partition's last result, so only the requests before a
version's first result are underestimated.

**Earlier releases.** A root's registration has no release, and earlier readers refuse unknown keys in it. So the commands ask each root
for `/v1/capabilities`, which an earlier one lacks. A leaf also withdraws such a version from a connection of protocol version 7 or less.
With real processes of commit 6331c605: with its root, `model deploy` refused and named the root. With its leaf, the command named the leaf
and its import error, and the partition was `UNAVAILABLE`. With its root started after the deployment, the partition was `UNAVAILABLE`.

**Cost for one output.** A reply costs one more small array and a few branches. `workloads/small.json` with one replica, 10,000 candidates and
80 requests per second ran alternately on two shared cores, before and after the change to frames and results. The root took 4.35, 5.58 and
4.52 ms of CPU per request before, and 4.61, 5.02 and 4.56 after. That noise would hide a difference of 10%.
