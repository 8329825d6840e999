package io.trimfan.root.api.call;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.time.Duration;

/** The limits of the client API. docs/limits.md lists them for users. */
public final class ApiLimits {
    public static final int MAX_BODY_BYTES = 16 << 20;
    /** The candidates of one scoring request, or the entities of one write or deletion. */
    public static final int MAX_ENTITY_COUNT = 20_000;
    /** The partitions, models or groups that one request names. */
    public static final int MAX_NAME_COUNT = 4_096;

    public static final int MAX_DEADLINE_MILLIS = 600_000;
    static final int MAX_CLIENT_REQUEST_ID_LENGTH = 256;
    public static final int MAX_CONCURRENT_WRITES = 256;
    static final int MAX_CONCURRENT_DEBUG_CALLS = 4;
    static final int MAX_DEBUG_BYTES = 64 << 20;
    public static final int MAX_STREAMS_PER_CONNECTION = 4_096;
    public static final int MAX_CONNECTIONS = 10_000;
    /** A call that is still uploading holds memory, so a stalled client must lose it. */
    public static final Duration BODY_TIMEOUT = Duration.ofSeconds(5);

    /** The values of an update are objects of about 100 bytes each, however few bytes they have in the request. */
    static final int MAX_UPDATED_VALUE_COUNT = 100_000;

    /** A row's stored size can be thousands of times its size in a request, which may omit features. */
    static final int MAX_PACKED_WRITE_BYTES = 128 << 20;

    private ApiLimits() {}

    public static void checkCount(String key, long count, int maxCount) {
        if (count > maxCount) {
            throw new TrimfanException(Code.TOO_LARGE, "'%s' has more than the limit of %d elements", key, maxCount);
        }
    }
}
