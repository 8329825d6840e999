package io.trimfan.registryserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.auth.DigestAuthenticationProvider;
import org.apache.zookeeper.server.auth.ProviderRegistry;

/**
 * ZooKeeper's digest scheme with two changes: a wrong token is refused at login, and ACLs match by role, so stored
 * znodes stay accessible when tokens are rotated.
 */
public final class TokenAuthenticationProvider extends DigestAuthenticationProvider {
    // ZooKeeper instantiates providers by class name, once per process.
    private static volatile Credentials credentials = Credentials.NONE;

    static void installProvider(Credentials memberCredentials) {
        credentials = memberCredentials;
        System.setProperty(
                ProviderRegistry.AUTHPROVIDER_PROPERTY_PREFIX + "trimfan", TokenAuthenticationProvider.class.getName());
    }

    @Override
    public Code handleAuthentication(ServerCnxn connection, byte[] authData) {
        String login = new String(authData, UTF_8);
        String token = login.substring(login.indexOf(':') + 1);
        boolean isValid = Stream.of(Role.NODE, Role.ADMIN)
                .anyMatch(role -> login.startsWith(role + ":") && credentials.isAuthorized(role, token));
        return isValid ? super.handleAuthentication(connection, authData) : Code.AUTHFAILED;
    }

    @Override
    public boolean matches(String id, String aclExpression) {
        return getUserName(id).equals(getUserName(aclExpression));
    }
}
