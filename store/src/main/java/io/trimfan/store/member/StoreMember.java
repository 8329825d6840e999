package io.trimfan.store.member;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * One node of a replicated store, which holds one replica of one shard.
 *
 * @param id unique in the store
 * @param port the port for roots and commands
 * @param peerPort the port for the other members
 * @param adminPort the HTTP port of metrics, health and status
 * @param voter false for a listener, which only serves reads and forwards writes
 */
public record StoreMember(int id, int shard, String host, int port, int peerPort, int adminPort, boolean voter) {
    private static final Pattern ADDRESS =
            Pattern.compile("(?:\\[([0-9a-fA-F:.]+)]|([\\w.-]+)):(\\d{1,5})(?::(\\d{1,5}):(\\d{1,5}))?");
    private static final int MAX_PORT = 65_535;

    /** Parses {@code HOST:PORT[:PEER_PORT:ADMIN_PORT]}. The other ports default to the two after {@code PORT}. */
    public static StoreMember parse(int id, int shard, String address, boolean voter) {
        Matcher matcher = ADDRESS.matcher(address);
        if (!matcher.matches()) {
            throw invalidArgument("member '%s' is not HOST:PORT or HOST:PORT:PEER_PORT:ADMIN_PORT", address);
        }
        int port = Integer.parseInt(matcher.group(3));
        int peerPort = matcher.group(4) == null ? port + 1 : Integer.parseInt(matcher.group(4));
        int adminPort = matcher.group(5) == null ? port + 2 : Integer.parseInt(matcher.group(5));
        if (IntStream.of(port, peerPort, adminPort)
                        .filter(number -> number >= 1 && number <= MAX_PORT)
                        .distinct()
                        .count()
                < 3) {
            throw invalidArgument("member '%s' needs three different ports from 1 to %d", address, MAX_PORT);
        }
        return new StoreMember(
                id, shard, matcher.group(matcher.group(1) == null ? 2 : 1), port, peerPort, adminPort, voter);
    }

    /** The inverse of {@link #parse}. */
    public String formatAddress() {
        return HostAndPort.fromParts(host, port) + ":" + peerPort + ":" + adminPort;
    }

    public StoreMember withVoter(boolean isVoter) {
        return new StoreMember(id, shard, host, port, peerPort, adminPort, isVoter);
    }
}
