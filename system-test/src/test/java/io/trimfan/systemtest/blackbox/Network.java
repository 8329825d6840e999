package io.trimfan.systemtest.blackbox;

import static io.trimfan.systemtest.blackbox.Commands.runCommand;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Hosts that are network namespaces, with the check's own namespace as their router. The router drops packets silently,
 * as a real partition does, and always reaches every host itself.
 */
public final class Network {
    public static final String ROUTER_ADDRESS = "10.0.0.1";

    /** A network namespace. Its name is also that of the router's link to it. */
    public record Host(String name, String address) {}

    private final List<String> rules = new ArrayList<>();
    private final AtomicInteger lastPartitionPriority = new AtomicInteger(1000);
    private int hostCount;

    /** Requires the private network and mount namespaces that the check's script in bin/ creates. */
    public Network() {
        if (ProcessHandle.current().pid() != 1) {
            throw new IllegalStateException("the check is not in its own namespaces; start it with its script in bin/");
        }
        runCommand("mount -t tmpfs tmpfs /run");
        runCommand("ip link set lo up");
        runCommand("ip address add %s dev lo".formatted(ROUTER_ADDRESS));
        runCommand("sysctl -w net.ipv4.ip_forward=1");
    }

    public Host addHost() {
        hostCount++;
        Host host = new Host("host" + hostCount, "10.0.1." + hostCount);
        runCommand("ip netns add " + host.name);
        runCommand("ip link add name %1$s up type veth peer name eth0 netns %1$s".formatted(host.name));
        runCommand("ip -n %s link set lo up".formatted(host.name));
        runCommand("ip -n %s link set eth0 up".formatted(host.name));
        assignAddress(host, host.address);
        return host;
    }

    /** Replaces the address of {@code host}, whose processes keep running. */
    public void assignAddress(Host host, String address) {
        removeAddress(host);
        runCommand("ip -n %s address add %s dev eth0".formatted(host.name, address));
        runCommand("ip -n %s route replace default via %s dev eth0 onlink".formatted(host.name, ROUTER_ADDRESS));
        runCommand("ip route replace %s dev %s src %s".formatted(address, host.name, ROUTER_ADDRESS));
    }

    /** Makes {@code host} silent for everyone, as a power loss does, until {@link #assignAddress}. */
    public void removeAddress(Host host) {
        runCommand("ip -n %s address flush dev eth0".formatted(host.name));
    }

    /** Runs {@code action} while no packet passes between the two sides. Thread-safe, and independent of other partitions. */
    public void runWithPartition(List<Host> side, List<Host> otherSide, Runnable action) {
        int priority = lastPartitionPriority.incrementAndGet();
        List<String> selectors = new ArrayList<>();
        for (Host host : side) {
            for (Host peer : otherSide) {
                selectors.add("priority %d from %s to %s blackhole".formatted(priority, host.address, peer.address));
                selectors.add("priority %d from %s to %s blackhole".formatted(priority, peer.address, host.address));
            }
        }
        changeRules("add", selectors, priority);
        try {
            action.run();
        } finally {
            changeRules("delete", selectors, priority);
        }
    }

    public void disconnectHost(Host host, List<Host> peers) {
        for (Host peer : peers) {
            dropPackets(host, peer);
            dropPackets(peer, host);
        }
    }

    public void dropPackets(Host source, Host destination) {
        addRule("from %s to %s".formatted(source.address, destination.address));
    }

    /** Stops the connections of {@code source} to {@code port}. Those that {@code destination} opens still work. */
    public void dropConnections(Host source, Host destination, int port) {
        addRule("from %s to %s ipproto 6 dport %d".formatted(source.address, destination.address, port));
    }

    /** Runs {@code action} while {@code host} receives at most {@code kilobitsPerSecond}. */
    public void runWithLimitedLink(Host host, int kilobitsPerSecond, Runnable action) {
        runCommand("tc qdisc add dev %s root tbf rate %dkbit burst 64k latency 100ms"
                .formatted(host.name, kilobitsPerSecond));
        try {
            action.run();
        } finally {
            runCommand("tc qdisc delete dev %s root".formatted(host.name));
        }
    }

    public void healPartitions() {
        rules.forEach(rule -> runCommand("ip rule delete " + rule));
        rules.clear();
    }

    /** One command changes all rules, so that a partition of many hosts begins and ends at once. */
    private static void changeRules(String verb, List<String> selectors, int priority) {
        Path file = Path.of("/run/rules-" + priority);
        try {
            Files.write(
                    file,
                    selectors.stream()
                            .map(selector -> "rule " + verb + " " + selector)
                            .toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        runCommand("ip -batch", file);
    }

    private void addRule(String selector) {
        rules.add("priority %d %s blackhole".formatted(rules.size() + 1, selector));
        runCommand("ip rule add " + rules.getLast());
    }
}
