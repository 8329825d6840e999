# Injecting network faults without privileges

Workloads isolate any role from any other, and delay what a process sends. The benchmark must do that as an ordinary user,
without slowing the main job's 4 GB/s between roots and leaves. These options were weighed, not measured.

| Option | Verdict |
| --- | --- |
| Network namespaces with netem and nftables | Drops real packets, but needs privileges that laptops and CI containers lack. |
| Fault switches inside the nodes | Tests code that production does not run, and cannot reach ZooKeeper or Valkey. |
| A proxy on every link | Copies all traffic twice more, so the run would measure the proxy. |
| **A proxy on the links that some event affects** | Chosen. Targets are drawn from the seed before the cluster starts. |

The proxy listens on 127.0.0.2 with the server's own port numbers, so it needs no ports of its own.

Two cases needed more than another address:

- **One root cut off from the leaves.** A leaf advertises one address to all roots. The proxy finds the process behind each
  connection through `/proc/net/tcp` and `/proc/PID/fd`. Such an event, or a slow root, puts every leaf behind the proxy,
  so it suits only low rates.
- **One registry member cut off from the others.** In an election, a ZooKeeper member tells its peer to connect back to the
  address that it binds, which would bypass a proxy. The members therefore use host names, and each JVM gets its own hosts
  file.

The proxy differs from dropped packets in one way: the kernel completes a TCP handshake with the proxy, so a client sees a
connection that stays silent, or closes at once if the server is dead, where it would see a connect timeout or a refusal.
