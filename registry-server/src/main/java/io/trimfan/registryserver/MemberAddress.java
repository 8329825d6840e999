package io.trimfan.registryserver;

import com.google.common.net.HostAndPort;
import io.trimfan.core.TrimfanException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Where the other members reach a member. Its client port is not included: only clients need it. */
public record MemberAddress(String host, int quorumPort, int electionPort, int adminPort) {
    private static final Pattern SYNTAX =
            Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+]):(\\d{1,5}):(\\d{1,5}):(\\d{1,5})");
    private static final int MAX_PORT = 65_535;

    public MemberAddress {
        if (IntStream.of(quorumPort, electionPort, adminPort)
                        .filter(port -> port >= 1 && port <= MAX_PORT)
                        .distinct()
                        .count()
                < 3) {
            throw TrimfanException.invalidArgument(
                    "member %s has the ports %d, %d and %d, expected three different ports from 1 to %d",
                    host, quorumPort, electionPort, adminPort, MAX_PORT);
        }
    }

    public static MemberAddress parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw TrimfanException.invalidArgument(
                    "member '%s' is invalid, expected HOST:QUORUM_PORT:ELECTION_PORT:ADMIN_PORT", text);
        }
        return new MemberAddress(
                HostAndPort.fromString(matcher.group(1)).getHost(),
                Integer.parseInt(matcher.group(2)),
                Integer.parseInt(matcher.group(3)),
                Integer.parseInt(matcher.group(4)));
    }

    String toZooKeeperAddress() {
        return HostAndPort.fromParts(host, quorumPort) + ":" + electionPort;
    }

    @Override
    public String toString() {
        return toZooKeeperAddress() + ":" + adminPort;
    }
}
