package io.trimfan.store.backend;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The location of a feature store. URIs appear in process arguments, logs and cluster files, so one that contains a
 * password is refused, and no error message repeats a refused URI.
 */
public sealed interface StoreUri {
    record Sqlite(Path file) implements StoreUri {
        private static final String PREFIX = "sqlite:";

        private static boolean isSqliteUri(String uri) {
            return uri.startsWith(PREFIX) && !uri.equals(PREFIX);
        }

        private static Path getPath(String uri) {
            return Path.of(uri.substring(PREFIX.length()));
        }
    }

    /**
     * A Valkey or Redis server, or seed nodes of a Cluster to copy from.
     *
     * @param aofDirectory the directory of the server's append-only files, which the writer then syncs itself. With
     *     {@code appendfsync no} this is as durable as {@code appendfsync always}, and no read waits for an fsync. Off
     *     by default, because it requires a standalone server on this machine; set it for such a server. See
     *     journal/feature-store.md.
     * @param rebuildable whether the user's pipeline can write every row again. Such a store needs no persistence,
     *     takes writes while a replica is down, and is read whatever its history. Off by default, because it may lose
     *     acknowledged writes; set it for a store that is only a cache. See journal/store-safety.md.
     * @param checksConfig whether writers read the server's fsync settings. Turn it off only for a server that denies CONFIG
     *     GET, since another setting than {@code appendfsync always} then loses acknowledged writes unnoticed.
     */
    record Valkey(
            List<HostAndPort> addresses,
            int database,
            @Nullable String username,
            @Nullable Path passwordFile,
            @Nullable Tls tls,
            @Nullable Path aofDirectory,
            boolean rebuildable,
            boolean checksConfig,
            FeedKind feedKind)
            implements StoreUri {
        private static final int DEFAULT_PORT = 6379;
        private static final List<String> PARAMETERS = List.of(
                "password_file",
                "ca_file",
                "cert_file",
                "key_file",
                "aof_directory",
                "durability",
                "config_check",
                "change_feed");
        private static final Pattern SYNTAX = Pattern.compile("(?:valkey|redis)(?<tls>s)?://(?:(?<user>[^@/?]*)@)?"
                + "(?<addresses>[^@/?]+)(?:/(?<database>\\d{1,5})?)?(?:\\?(?<query>[^@]*))?");

        /** See {@link CommitTracker#getStoreName}. */
        public String getStoreName() {
            return addresses.getFirst() + "/" + database;
        }

        private boolean isSameDatabase(Valkey other) {
            HostAndPort address = addresses.getFirst();
            HostAndPort otherAddress = other.addresses.getFirst();
            return database == other.database
                    && address.getPort() == otherAddress.getPort()
                    && (address.equals(otherAddress)
                            || !Collections.disjoint(resolveHost(address), resolveHost(otherAddress)));
        }

        private static List<InetAddress> resolveHost(HostAndPort address) {
            try {
                return List.of(InetAddress.getAllByName(address.getHost()));
            } catch (UnknownHostException _) {
                return List.of();
            }
        }

        private static Valkey parse(Matcher parts) {
            String username = Strings.emptyToNull(parts.group("user"));
            if (username != null && username.contains(":")) {
                throw invalidArgument(
                        "a feature store URI must not contain a password; add ?password_file=FILE or set %s",
                        StorePassword.VARIABLE);
            }
            Map<String, String> parameters = Splitter.on('&')
                    .omitEmptyStrings()
                    .withKeyValueSeparator(Splitter.on('=').limit(2))
                    .split(Strings.nullToEmpty(parts.group("query")));
            for (String name : parameters.keySet()) {
                if (!PARAMETERS.contains(name)) {
                    throw invalidArgument(
                            "the feature store URI has the unknown parameter '%s', expected one of %s",
                            name, PARAMETERS);
                }
            }
            Tls tls = new Tls(
                    findPath(parameters, "ca_file"),
                    findPath(parameters, "cert_file"),
                    findPath(parameters, "key_file"));
            if (parts.group("tls") == null && (tls.caFile() != null || tls.certificateFile() != null)) {
                throw invalidArgument("ca_file, cert_file and key_file require the scheme valkeys:// or rediss://");
            }

            return new Valkey(
                    Splitter.on(',')
                            .splitToStream(parts.group("addresses"))
                            .map(address -> HostAndPort.fromString(address).withDefaultPort(DEFAULT_PORT))
                            .toList(),
                    parts.group("database") == null ? 0 : Integer.parseInt(parts.group("database")),
                    username == null ? null : decodeComponent(username),
                    findPath(parameters, "password_file"),
                    parts.group("tls") == null ? null : tls,
                    findPath(parameters, "aof_directory"),
                    isRebuildable(parameters.getOrDefault("durability", "durable")),
                    isConfigChecked(parameters.getOrDefault("config_check", "on")),
                    FeedKind.parse(parameters.getOrDefault("change_feed", "tracking")));
        }

        private static boolean isRebuildable(String durability) {
            if (!durability.equals("durable") && !durability.equals("rebuildable")) {
                throw invalidArgument(
                        "the feature store URI has durability=%s, expected durable or rebuildable", durability);
            }
            return durability.equals("rebuildable");
        }

        private static boolean isConfigChecked(String value) {
            if (!value.equals("on") && !value.equals("off")) {
                throw invalidArgument("the feature store URI has config_check=%s, expected on or off", value);
            }
            return value.equals("on");
        }

        public static TrimfanException createSentinelError() {
            return invalidArgument("Sentinel is not supported as a feature store; use an address that"
                    + " always leads to the primary");
        }

        private static @Nullable Path findPath(Map<String, String> parameters, String name) {
            String value = parameters.get(name);
            return value == null ? null : Path.of(decodeComponent(value));
        }

        private static String decodeComponent(String component) {
            return URLDecoder.decode(component.replace("+", "%2B"), UTF_8);
        }
    }

    /** How roots learn which rows of a Valkey or Redis store have changed. */
    enum FeedKind {
        TRACKING,

        /** Rows only expire. For a server that does not support key tracking. */
        OFF;

        private static FeedKind parse(String name) {
            return switch (name) {
                // Stored cluster files may have "log".
                case "tracking", "log" -> TRACKING;
                case "off" -> OFF;
                default ->
                    throw invalidArgument("the feature store URI has change_feed=%s, expected tracking or off", name);
            };
        }
    }

    /** PEM files. Without {@code caFile}, the JDK's trust store verifies the server. */
    record Tls(
            @Nullable Path caFile,
            @Nullable Path certificateFile,
            @Nullable Path keyFile) {
        public Tls {
            if ((certificateFile == null) != (keyFile == null)) {
                throw invalidArgument("the feature store URI must have both cert_file and key_file, or neither");
            }
        }
    }

    /** Returns {@code uri} with a relative SQLite path resolved against {@code directory}. */
    static String resolvePath(String uri, Path directory) {
        return Sqlite.isSqliteUri(uri) && !Sqlite.getPath(uri).isAbsolute()
                ? Sqlite.PREFIX + directory.toAbsolutePath().resolve(Sqlite.getPath(uri))
                : uri;
    }

    /**
     * Returns {@code uri}, changed so that it does not use {@link StorePassword#VARIABLE} if that is the password of other servers,
     * those of {@code ownerUri}.
     */
    static String withholdPassword(String uri, String ownerUri) {
        return Valkey.SYNTAX.matcher(uri).matches()
                        && Valkey.SYNTAX.matcher(ownerUri).matches()
                        && parse(uri) instanceof Valkey store
                        && parse(ownerUri) instanceof Valkey owner
                        && store.passwordFile() == null
                        && owner.passwordFile() == null
                        && !owner.addresses().containsAll(store.addresses())
                ? uri + (uri.contains("?") ? "&" : "?") + "password_file="
                : uri;
    }

    /**
     * Returns the {@link CommitTracker#getStoreName} of {@code clusterUri}, if {@code uri} is that store under any host name and
     * both have a tracker. May block to resolve the names.
     */
    static @Nullable String findTrackedStoreName(String uri, String clusterUri) {
        Valkey store = findTrackedStore(uri);
        Valkey clusterStore = store == null ? null : findTrackedStore(clusterUri);
        return store != null && clusterStore != null && store.isSameDatabase(clusterStore)
                ? clusterStore.getStoreName()
                : null;
    }

    private static @Nullable Valkey findTrackedStore(String uri) {
        return Valkey.SYNTAX.matcher(uri).matches() && parse(uri) instanceof Valkey store && !store.rebuildable()
                ? store
                : null;
    }

    /** Returns {@code uri}, unless it names a SQLite file that opening would create. */
    @CanIgnoreReturnValue
    static String checkExists(String uri) {
        if (Sqlite.isSqliteUri(uri) && !Files.exists(Sqlite.getPath(uri))) {
            throw invalidArgument(
                    "the SQLite feature store %s does not exist",
                    Sqlite.getPath(uri).toAbsolutePath());
        }
        return uri;
    }

    static StoreUri parse(String uri) {
        if (Sqlite.isSqliteUri(uri)) {
            return new Sqlite(Sqlite.getPath(uri).toAbsolutePath());
        }
        if (uri.matches("(?s)[a-z]+[-+]sentinel://.*|sentinel://.*")) {
            throw Valkey.createSentinelError();
        }
        Matcher parts = Valkey.SYNTAX.matcher(uri);
        if (!parts.matches()) {
            throw createSyntaxError();
        }
        try {
            return Valkey.parse(parts);
        } catch (IllegalArgumentException _) {
            throw createSyntaxError();
        }
    }

    private static RuntimeException createSyntaxError() {
        return invalidArgument("the feature store URI is malformed, expected sqlite:PATH or"
                + " valkey|valkeys|redis|rediss://[USER@]HOST[:PORT][,HOST[:PORT]...][/DATABASE][?NAME=VALUE&...]");
    }
}
