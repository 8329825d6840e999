# A benchmark on hundreds of hosts

## Problem

The [quarter](quarter-on-resident-rows.md) needed five scripts of its own, a fixed start order and a merge by hand, and its machine table came from a separate sampler. Such a
cluster costs every minute, so at full size a run must work at the first attempt, and its check must not keep the cluster waiting. All figures here are from 4 cores of a shared
AMD EPYC host.

## Coordination

| Option | Decision |
| --- | --- |
| A service on every host that starts processes on request | Rejected: it would be a remote shell. Operators have a tool for that. |
| Machine CPU in the nodes' own metrics | Rejected: drivers have no metrics, and the roofline needs the same figures without any node. |
| The same command on every host, and one read-only monitor per host | Chosen. |

Roots and leaves start only once a publisher is ready, because a leaf that finds none is ready without its tables. The rehearsals used 10 to 12 network namespaces, which arrived in two
waves. They share one `/proc/stat`, so they could not validate the machine table.

The drivers' start time used to be sent as a delay. A packet that waits for its route would shift that driver's whole schedule, and with it the checks of row ages and versions. Each driver now
measures its clock offset first, from the least delayed of eight exchanges.

## Checking 4.5 million responses

A response takes 4.0 to 4.5 ms to check with one version per model, and 4.8 to 5.2 ms during 14 canaries. The profile is flat: no method has over 10%. So 150 s at 30,000 requests/s are about
22,000 core-seconds. The waits in this table are computed from that.

| Option | The cluster waits | Decision |
| --- | ---: | --- |
| On 120 driver cores | 190 s | The earlier design. |
| During the traffic | 0 s | Needs 150 more cores, and disturbs the drivers. |
| In the background, during the next run | 0 s | The same disturbance, and a verdict one run late. |
| Also on the 1,700 cores of the roots and leaves, which are idle by then | 12 s, and the JVMs' warm-up | Chosen. |

Those hosts take batches of 64 responses from one driver each, and the driver repeats whatever they have not returned at the end, so a host that a fault killed costs nothing. Each of them needs the
history of writes. The load's 10 million IDs were 100 MB of it, and are now ranges. After 3 million updates, the history is 42 MB, a checker takes 2.7 s to build, and its heap is under 670 MB.

Scraping 500 endpoints, 150 of them with a root's 126 kB, and 500 monitors took 0.31 cores, with at most 30 scrapes per second of each kind.

## The driver under overload

`overload.json` failed mostly because the driver sent late. I expected the driver to be expensive. It is not: against a stub root with responses of 40 partitions, at 1,000 requests/s, it took 315 µs per request
once compiled, and 895 µs in its first 8 s. No method had over 7%. It was short of CPU time because its one thread competed with the saturated cluster's hundreds. It now sets its niceness to -15.

Three alternating pairs, with 1 root and 6 x 2 leaves on the same 4 cores, and a burst from 100 to 2,000 requests/s. Of the burst's 16,083 requests:

| | The driver's delay, p50 / p99, ms | Neither answered nor refused in time | Of those, only because of the driver |
| --- | --- | --- | --- |
| Before | 115 / 192, 117 / 162, 108 / 142 | 12,223; 15,807; 10,974 | 11,565; 14,020; 10,200 |
| After | 0.2 / 10, 0.2 / 6, 0.3 / 93 | 1,256; 980; 5,390 | 18; 8; 241 |

The workload still failed. Most of what remains are refusals that a starved root sent late, which the driver's delay had hidden.

On separate machines, a driver's link is the limit before its CPU. In the first run with these commands, one driver's machine lost time to its host, saturated its tunnel at about 1,500 responses
of 155 kB per second, and made 17% of the run late. The report blamed `root_to_client` without naming that driver, and now does.

With ten drivers at 750 requests/s or less, those that lost 20 to 57% of their time still caused more late responses than the cluster. Which drivers those were changed between runs and within them,
and an idle machine shows little stolen time, so choosing drivers before a run would not do. Choosing by latency would let the cluster steer its own load. Each driver now reports its stolen time every second, and the first
fixes all shares one second ahead, with a constant sum. With a simulated 40% on one of four drivers, it sent 12 of 2,967 requests instead of a quarter, at the planned total of 200 per second. It has not yet run on real hosts.

## Busy hosts on one machine

The `steal` event pauses and resumes a process with signals. A cgroup's CPU quota would need privileges, and throttles only a process that is busy, whereas a hypervisor also delays an idle one's
wake-up. Competing busy loops hit whichever node shares their core. The real pauses' lengths were never measured, so the mean of 10 ms is a guess. A pause stops all of a node's threads
at once, which is harsher than losing single cores. In a run of 30 s, the drawn nodes were paused for 20 to 54% of their periods, and all nodes for 9.1%.

## A fraction above 1

`resident_reply_fraction` read 1.005. The scrape at the end of the warm-up reads its two counters at different times, under load. They now count from the scrape before the warm-up, when the roots are idle.
