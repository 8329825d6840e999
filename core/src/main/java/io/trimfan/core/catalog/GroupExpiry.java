package io.trimfan.core.catalog;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The TTL of a write of {@code group}. A {@code ttlSeconds} of 0 means that it does not expire. */
record GroupExpiry(FeatureGroup group, long ttlSeconds) {
    /** Ten years. A larger TTL is probably in another unit, or a timestamp. */
    private static final long MAX_TTL_SECONDS = Duration.ofDays(3650).toSeconds();

    record Document(
            @Nullable Scope scope,
            @Nullable String group,
            @Nullable Long ttlS) {}

    GroupExpiry {
        if (!group.scope().isStored()) {
            throw invalidArgument("an expiry entry has scope=%s, expected user or candidate", group.scope());
        }

        if (ttlSeconds < 0 || ttlSeconds > MAX_TTL_SECONDS) {
            throw invalidArgument(
                    "ttl_s is %d seconds, expected 1 to %d, or 0 for no expiry", ttlSeconds, MAX_TTL_SECONDS);
        }
    }

    static GroupExpiry parse(@Nullable Document document, Catalog catalog) {
        if (document == null || document.scope() == null || document.ttlS() == null) {
            throw invalidArgument("an expiry entry requires the keys 'scope' and 'ttl_s'");
        }
        String groupName = requireNonNullElse(document.group(), Feature.DEFAULT_GROUP);
        FeatureGroup group = catalog.findGroup(document.scope(), groupName);
        if (group == null) {
            throw invalidArgument("an expiry entry names the unknown %s group '%.300s'", document.scope(), groupName);
        }
        return new GroupExpiry(group, document.ttlS());
    }

    Document toDocument() {
        return new Document(group.scope(), group.name(), ttlSeconds);
    }
}
