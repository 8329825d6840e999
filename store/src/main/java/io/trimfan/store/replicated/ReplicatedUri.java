package io.trimfan.store.replicated;

import static com.google.common.base.Preconditions.checkArgument;
import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The location of a replicated store.
 *
 * @param addresses any of the store's nodes, which name the others
 * @param storeId the only store to accept; null accepts the one that most of {@code addresses} belong to
 */
public record ReplicatedUri(
        List<HostAndPort> addresses, @Nullable UUID storeId) {
    public static final String PREFIX = "trimfan://";

    private static final int DEFAULT_PORT = 7400;
    private static final Pattern SYNTAX =
            Pattern.compile(PREFIX + "(?<addresses>[^@/?,][^@/?]*)/?(?:\\?store_id=(?<storeId>[-\\p{XDigit}]{36}))?");

    public static ReplicatedUri parse(String uri) {
        Matcher parts = SYNTAX.matcher(uri);
        try {
            checkArgument(parts.matches());
            String storeId = parts.group("storeId");
            return new ReplicatedUri(
                    Splitter.on(',')
                            .omitEmptyStrings()
                            .splitToStream(parts.group("addresses"))
                            .map(address -> HostAndPort.fromString(address).withDefaultPort(DEFAULT_PORT))
                            .distinct()
                            .toList(),
                    storeId == null ? null : UUID.fromString(storeId));
        } catch (IllegalArgumentException _) {
            // The message omits the URI, which may contain a password.
            throw invalidArgument(
                    "the feature store URI is malformed, expected trimfan://HOST[:PORT][,HOST[:PORT]...][?store_id=UUID]");
        }
    }
}
