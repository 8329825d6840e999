package io.trimfan.node;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/**
 * A node's PEM files. TLS encrypts a link and authenticates its server; a token authenticates its client.
 *
 * @param certificate the node's certificate chain, whose subject alternative names include its advertised host
 * @param privateKey the unencrypted PKCS #8 key of {@code certificate}
 * @param caCertificate the authorities that this node trusts when it is the client
 */
public record TlsFiles(Path certificate, Path privateKey, Path caCertificate) {
    private static final String PROTOCOL = "TLSv1.3";

    /** Returns the context of a listening socket. Share it between connections. */
    public SslContext createServerContext() {
        checkPrivateKeyPermissions();
        try {
            return SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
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
        try {
            return SslContextBuilder.forClient()
                    .trustManager(caCertificate.toFile())
                    .endpointIdentificationAlgorithm("HTTPS")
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
