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

    private static final List<String> REGISTRATION_DIRECTORIES =
            List.of(RegistryPaths.ENDPOINTS, RegistryPaths.LEAVES, RegistryPaths.ROOTS, RegistryPaths.PUBLISHERS);

    /** Bounds the list of a directory's children. Two names and an address fit several times. */
    private static final int MAX_REGISTRATION_PATH_LENGTH = 2048;

    /** Whether {@code clientId} is that of a client that has logged in with the admin token. */
    public static boolean isAdmin(Id clientId) {
        return clientId.getScheme().equals(SCHEME) && clientId.getId().startsWith(Role.ADMIN + ":");
    }

    /** Whether {@code path} is a direct child of a directory of registrations, under any chroot. */
    public static boolean isRegistrationPath(String path) {
        String parent = path.substring(0, Math.max(0, path.lastIndexOf('/')));
        return path.length() <= MAX_REGISTRATION_PATH_LENGTH
                && REGISTRATION_DIRECTORIES.stream().anyMatch(parent::endsWith);
    }

    List<AuthInfo> createAuthInfo() {
        if (!credentials.isEnabled()) {
            return List.of();
        }
        // An administrator also needs the node token, which alone reads the znodes that nodes create.
        return Stream.of(Role.NODE, Role.ADMIN)
                .filter(role -> role == Role.NODE || credentials.findToken(role) != null)
                .map(role -> new AuthInfo(SCHEME, formatLogin(role).getBytes(UTF_8)))
                .toList();
    }

    /** Returns a list that accepts ZooKeeper's {@code contains(null)}, unlike {@code List.of}. */
    List<ACL> createAcl(String path) {
        if (!credentials.isEnabled()) {
            return ZooDefs.Ids.OPEN_ACL_UNSAFE;
        }
        if (REGISTRATION_DIRECTORIES.stream().anyMatch(directory -> path.startsWith(directory + "/"))) {
            return Arrays.asList(new ACL(Perms.ALL, createId(Role.NODE)));
        }
        int nodePermissions =
                REGISTRATION_DIRECTORIES.contains(path) ? Perms.READ | Perms.CREATE | Perms.DELETE : Perms.READ;
        return Arrays.asList(new ACL(Perms.ALL, createId(Role.ADMIN)), new ACL(nodePermissions, createId(Role.NODE)));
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
