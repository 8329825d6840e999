package io.trimfan.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Scanner;
import java.util.stream.IntStream;

/**
 * Finds loopback ports that stay free until their nodes bind them, and while a node restarts.
 *
 * <p>The ports lie below Linux's ephemeral range if possible, so no outgoing connection takes one. They come in aligned blocks. A
 * process holds a block by listening on its first port, and takes only a block whose ports are all free. So the block
 * stays reserved while that process or any of the block's nodes runs, with no lock file to clean up.
 */
public final class PortAllocator implements AutoCloseable {
    private static final int FIRST_PORT = 10_240;
    private static final int BLOCK_SIZE = 64;
    private static final int BLOCK_COUNT = 300;
    private static final PortAllocator PROCESS_ALLOCATOR = new PortAllocator();

    private final Iterator<Integer> untriedBlockStarts =
            listBlockStarts(readFirstEphemeralPort()).iterator();
    private final List<ServerSocket> reservations = new ArrayList<>();
    private final Queue<Integer> freePorts = new ArrayDeque<>();

    /** Returns a port whose block stays reserved until this process exits. Thread-safe. */
    public static synchronized int reservePortUntilExit() {
        return PROCESS_ALLOCATOR.allocatePort();
    }

    public int allocatePort() {
        while (freePorts.isEmpty() && untriedBlockStarts.hasNext()) {
            tryReserveBlock(untriedBlockStarts.next());
        }
        if (freePorts.isEmpty()) {
            throw new TrimfanException(
                    Code.RESOURCE_EXHAUSTED,
                    "no block of %d ports is free between %d and %d",
                    BLOCK_SIZE,
                    FIRST_PORT,
                    FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE);
        }
        return freePorts.remove();
    }

    /** Holds the blocks of {@code ports}, which an earlier process allocated, except those that another process holds. */
    public void reserveBlocks(Collection<Integer> ports) {
        for (int firstPort :
                ports.stream().map(port -> port - port % BLOCK_SIZE).distinct().toList()) {
            try {
                reservations.add(bindPort(firstPort));
            } catch (IOException _) {
                // The block is reserved already.
            }
        }
    }

    /** Returns each block's first port, in random order but with the blocks below the ephemeral range first. */
    static List<Integer> listBlockStarts(int firstEphemeralPort) {
        List<Integer> ports = new ArrayList<>();
        for (int block = 0; block < BLOCK_COUNT; block++) {
            ports.add(FIRST_PORT + block * BLOCK_SIZE);
        }
        Collections.shuffle(ports);
        ports.sort(Comparator.comparing(port -> port + BLOCK_SIZE > firstEphemeralPort));
        return ports;
    }

    private static int readFirstEphemeralPort() {
        try (Scanner range = new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), UTF_8)) {
            return range.nextInt();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void tryReserveBlock(int firstPort) {
        List<Integer> ports =
                IntStream.range(firstPort + 1, firstPort + BLOCK_SIZE).boxed().toList();
        try {
            ServerSocket reservation = bindPort(firstPort);
            if (ports.stream().allMatch(PortAllocator::isFree)) {
                reservations.add(reservation);
                freePorts.addAll(ports);
            } else {
                reservation.close();
            }
        } catch (IOException _) {
            // Another process holds the block.
        }
    }

    public static boolean isFree(int port) {
        try (ServerSocket _ = bindPort(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.1"));
    }

    @Override
    public void close() {
        try {
            for (ServerSocket reservation : reservations) {
                reservation.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
