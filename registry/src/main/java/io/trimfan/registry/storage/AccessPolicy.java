package io.trimfan.registry.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.curator.framework.AuthInfo;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;

/**
 * Maps credentials to ZooKeeper's standard digest scheme, so that any ensemble enforces them. The admin role may do
 * anything. The node role reads everything and writes only nodes' registrations.
 */
public record AccessPolicy(Credentials credentials) {
    public static final String SCHEME = "digest";

    List<AuthInfo> createAuthInfo() {
        if (!credentials.isEnabled()) {
            return List.of();
        }
        Role role = credentials.findToken(Role.ADMIN) != null ? Role.ADMIN : Role.NODE;
        return List.of(new AuthInfo(SCHEME, formatLogin(role).getBytes(UTF_8)));
    }

    List<ACL> createAcl(String path) {
        if (!credentials.isEnabled()) {
            return ZooDefs.Ids.OPEN_ACL_UNSAFE;
        }
        boolean isRegistration = Stream.of(RegistryPaths.ENDPOINTS, RegistryPaths.LEAVES, RegistryPaths.ROOTS)
                .anyMatch(path::startsWith);
        // ZooKeeper calls contains(null), which List.of refuses.
        return Arrays.asList(
                new ACL(Perms.ALL, createId(Role.ADMIN)),
                new ACL(isRegistration ? Perms.ALL & ~Perms.ADMIN : Perms.READ, createId(Role.NODE)));
    }

    private Id createId(Role role) {
        try {
            return new Id(SCHEME, DigestAuthenticationProvider.generateDigest(formatLogin(role)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private String formatLogin(Role role) {
        return role + ":" + credentials.getToken(role);
    }
}
