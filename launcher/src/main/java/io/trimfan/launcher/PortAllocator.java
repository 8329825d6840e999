package io.trimfan.launcher;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds loopback ports that stay free until their nodes bind them, and while a node restarts.
 *
 * <p>The ports lie below Linux's ephemeral range, so no outgoing connection takes one. They come in aligned blocks. A
 * launcher holds a block by listening on its first port, and takes only a block whose ports are all free. So the block
 * stays reserved while the launcher or any of the block's nodes runs, with no lock file to clean up.
 */
final class PortAllocator implements AutoCloseable {
    private static final int FIRST_PORT = 10_240;
    private static final int BLOCK_SIZE = 64;
    private static final int BLOCK_COUNT = 300;

    private final List<ServerSocket> reservations = new ArrayList<>();
    private final Queue<Integer> freePorts = new ArrayDeque<>();

    int allocatePort() {
        int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        for (int i = 0; i < BLOCK_COUNT && freePorts.isEmpty(); i++) {
            tryReserveBlock(FIRST_PORT + (firstBlock + i) % BLOCK_COUNT * BLOCK_SIZE);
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
            // Another launcher holds the block.
        }
    }

    static boolean isFree(int port) {
        try (ServerSocket _ = bindPort(port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.ofLiteral(Node.HOST));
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
