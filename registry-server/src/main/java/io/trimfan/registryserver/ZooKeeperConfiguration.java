package io.trimfan.registryserver;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.registry.storage.AccessPolicy;
import io.trimfan.registry.storage.RegistrySession;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import org.apache.zookeeper.metrics.impl.NullMetricsProvider;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.auth.DigestLoginModule;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig.ConfigException;
import org.apache.zookeeper.server.quorum.auth.QuorumAuth;
import org.jspecify.annotations.Nullable;

/** Translates {@link RegistryOptions} for ZooKeeper, which turns most of these settings into system properties. */
final class ZooKeeperConfiguration {
    static final String ID_FILE = "myid";

    private static final int TICK_MILLIS = 500;

    private final Properties properties = new Properties();

    private ZooKeeperConfiguration() {}

    static QuorumPeerConfig createConfig(RegistryOptions options) throws IOException {
        storeMemberId(options);
        ZooKeeperConfiguration configuration = new ZooKeeperConfiguration();
        configuration.configureMembers(options);
        configuration.configureResources();
        if (options.credentials().isEnabled()) {
            configuration.configureAuthentication(options.credentials());
        }
        TlsFiles tls = options.credentials().getTls();
        if (tls != null) {
            configuration.configureTls(tls, options.dataDirectory());
        }
        QuorumPeerConfig config = new QuorumPeerConfig();
        try {
            config.parseProperties(configuration.properties);
        } catch (ConfigException | IllegalArgumentException e) {
            throw new TrimfanException(Code.INVALID_ARGUMENT, e, "invalid registry configuration: %s", e.getMessage());
        }
        return config;
    }

    private static void storeMemberId(RegistryOptions options) throws IOException {
        Path file = options.dataDirectory().resolve(ID_FILE);
        String id = Integer.toString(options.id());
        String storedId = Files.exists(file) ? Files.readString(file).trim() : "";
        if (storedId.isEmpty()) {
            Files.writeString(file, id);
        } else if (!storedId.equals(id)) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "%s is the data directory of member %s, not of member %s",
                    options.dataDirectory(),
                    storedId,
                    id);
        }
    }

    private void configureMembers(RegistryOptions options) throws IOException {
        setProperty("dataDir", options.dataDirectory().toAbsolutePath());
        String portKey = options.credentials().getTls() == null ? "clientPort" : "secureClientPort";
        setProperty(portKey, options.clientPort());
        setProperty(portKey + "Address", options.host());
        setProperty(
                "quorumListenOnAllIPs", InetAddress.getByName(options.host()).isAnyLocalAddress());
        setProperty("standaloneEnabled", false);
        for (int memberId = 1; memberId <= options.members().size(); memberId++) {
            setProperty("server." + memberId, options.getMember(memberId).toZooKeeperAddress());
        }
        setProperty("tickTime", TICK_MILLIS);
        setProperty("syncLimit", 4_000 / TICK_MILLIS); // Until a silent leader is replaced.
        setProperty("initLimit", 30_000 / TICK_MILLIS); // To copy a full registry to an empty member.
        setProperty("connectToLearnerMasterLimit", 4_000 / TICK_MILLIS);
        setProperty("maxSessionTimeout", RegistrySession.SESSION_TIMEOUT.toMillis());
        setProperty("fastleader.maxNotificationInterval", 2_000);
        // Closing a TLS socket waits for blocked I/O, so a silent peer would stop the thread that leads or follows.
        setProperty("leader.closeSocketAsync", true);
        setProperty("learner.closeSocketAsync", true);
    }

    private void configureResources() {
        setProperty("admin.enableServer", false);
        setProperty("metricsProvider.className", NullMetricsProvider.class.getName());
        // One address may be a proxy, or a machine with hundreds of nodes.
        setProperty("maxClientCnxns", 0);
        setProperty("maxCnxns", 10_000);
        setProperty("clientPortListenBacklog", 2_048);
        // The defaults are up to two threads per core, and 64 MiB per log file.
        setProperty("nio.numSelectorThreads", 1);
        setProperty("nio.numWorkerThreads", 4);
        setProperty("commitProcessor.numWorkerThreads", 4);
        setProperty("preAllocSize", 4 << 10);
        setProperty("snapSizeLimitInKb", 256 << 10);
    }

    private void configureAuthentication(Credentials credentials) {
        TokenAuthenticationProvider.installProvider(credentials);
        setProperty("enforce.auth.enabled", true);
        setProperty("enforce.auth.schemes", AccessPolicy.SCHEME);

        // Members prove the admin token to each other by SASL DIGEST-MD5, which ZooKeeper's FIPS mode forbids.
        setProperty("fips-mode", false);
        setProperty(QuorumAuth.QUORUM_SASL_AUTH_ENABLED, true);
        setProperty(QuorumAuth.QUORUM_LEARNER_SASL_AUTH_REQUIRED, true);
        setProperty(QuorumAuth.QUORUM_SERVER_SASL_AUTH_REQUIRED, true);
        String token = credentials.getToken(Role.ADMIN);
        AppConfigurationEntry login = new AppConfigurationEntry(
                DigestLoginModule.class.getName(),
                LoginModuleControlFlag.REQUIRED,
                Map.of("username", "member", "password", token, "user_member", token));
        Configuration.setConfiguration(new Configuration() {
            @Override
            public AppConfigurationEntry @Nullable [] getAppConfigurationEntry(String name) {
                return name.startsWith("Quorum") ? new AppConfigurationEntry[] {login} : null;
            }
        });
    }

    private void configureTls(TlsFiles tls, Path dataDirectory) throws IOException {
        tls.checkPrivateKeyPermissions();
        // ZooKeeper requires the key and the certificate in one file.
        Path keyStore = dataDirectory.resolve("keystore.pem");
        Files.deleteIfExists(keyStore);
        Files.createFile(keyStore, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(keyStore, Files.readString(tls.privateKey()) + "\n" + Files.readString(tls.certificate()));

        setProperty("sslQuorum", true);
        setProperty("serverCnxnFactory", NettyServerCnxnFactory.class.getName());
        for (String prefix : List.of("ssl.", "ssl.quorum.")) {
            setProperty(prefix + "keyStore.location", keyStore);
            setProperty(prefix + "trustStore.location", tls.caCertificate());
            setProperty(prefix + "trustStore.type", "PEM");
            setProperty(prefix + "clientAuth", "none");
        }
    }

    private void setProperty(String key, Object value) {
        properties.setProperty(key, value.toString());
    }
}
