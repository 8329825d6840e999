package io.trimfan.node;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * A node's PEM files. TLS encrypts a link and authenticates its server; a token authenticates its client.
 *
 * @param certificate the node's certificate chain, whose subject alternative names include its advertised host
 * @param privateKey the unencrypted PKCS #8 key of {@code certificate}
 * @param caCertificate the authorities that this node trusts when it is the client
 */
public record TlsFiles(Path certificate, Path privateKey, Path caCertificate) {
    public static final String PROTOCOL = "TLSv1.3";

    /** Returns the context of a listening socket. Share it between connections. */
    public SslContext createServerContext() {
        return buildServerContext(SslContext.defaultServerProvider());
    }

    /** Like {@link #createServerContext}, for the JDK's blocking sockets. */
    public SSLContext createServerSocketContext() {
        return ((JdkSslContext) buildServerContext(SslProvider.JDK)).context();
    }

    private SslContext buildServerContext(SslProvider provider) {
        checkPrivateKeyPermissions();
        try {
            return SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
                    .sslProvider(provider)
                    .protocols(PROTOCOL)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new TrimfanException(Code.INVALID_ARGUMENT, e, "cannot load the TLS key pair: %s", e.getMessage());
        }
    }

    /**
     * Returns the context of outgoing connections. Create each handler with {@code newHandler(allocator, host, port)},
     * which verifies {@code host} against the server's certificate.
     */
    public SslContext createClientContext() {
        return buildClientContext(SslContext.defaultClientProvider());
    }

    /** Like {@link #createClientContext}, for the JDK's blocking sockets. The caller turns host verification on. */
    public SSLContext createClientSocketContext() {
        return ((JdkSslContext) buildClientContext(SslProvider.JDK)).context();
    }

    private SslContext buildClientContext(SslProvider provider) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(caCertificate.toFile())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .sslProvider(provider)
                    .protocols(PROTOCOL)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new TrimfanException(Code.INVALID_ARGUMENT, e, "cannot load the CA certificate: %s", e.getMessage());
        }
    }

    /** Refuses a private key that every user of the machine can access. */
    public void checkPrivateKeyPermissions() {
        SecretFiles.checkPermissions(privateKey);
    }
}
