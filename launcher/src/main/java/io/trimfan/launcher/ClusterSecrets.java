package io.trimfan.launcher;

import io.trimfan.launcher.ClusterSpec.Security;
import io.trimfan.node.Credentials;
import io.trimfan.node.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The generated tokens and self-signed certificate that all nodes of a local cluster share. */
record ClusterSecrets(Path directory, Security security) {
    private static final String KEY_ALIAS = "trimfan";
    // keytool requires a password. The key store is temporary, and its directory's permissions protect it.
    private static final String KEY_STORE_PASSWORD = "not-a-secret";

    @Nullable
    Path findCredentialsFile() {
        return security == Security.NONE ? null : directory.resolve("credentials.json");
    }

    private @Nullable TlsFiles findTlsFiles() {
        Path certificate = directory.resolve("certificate.pem");
        return security == Security.TLS ? new TlsFiles(certificate, directory.resolve("key.pem"), certificate) : null;
    }

    /** Writes the files. The certificate is valid for the loopback addresses in use and for {@code hostNames}. */
    void generateFiles(List<String> hostNames) {
        Path credentialsFile = findCredentialsFile();
        if (credentialsFile == null) {
            return;
        }
        try {
            Files.createDirectory(directory);
            TlsFiles tls = findTlsFiles();
            if (tls != null) {
                generateKeyPair(tls, hostNames);
            }
            Credentials.generate(tls).save(credentialsFile);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot read the key store that keytool wrote", e);
        }
    }

    private void generateKeyPair(TlsFiles tls, List<String> hostNames) throws IOException, GeneralSecurityException {
        Path keyStoreFile = directory.resolve("key-store.p12");
        String names = "san=ip:%s,ip:%s,dns:localhost,dns:%s"
                .formatted(Node.HOST, ProxiedLink.PROXY_HOST, String.join(",dns:", hostNames));
        Processes.runCommand(new ProcessBuilder(new Arguments(JavaCommand.getJdkProgram("keytool"), "-genkeypair")
                .add("-keyalg", "EC")
                .add("-groupname", "secp256r1")
                .add("-validity", 3650)
                .add("-dname", "CN=trimfan local cluster")
                .add("-ext", names)
                .add("-alias", KEY_ALIAS)
                .add("-keystore", keyStoreFile)
                .add("-storepass", KEY_STORE_PASSWORD)
                .toList()));
        char[] password = KEY_STORE_PASSWORD.toCharArray();
        KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password);
        Files.delete(keyStoreFile);
        writeSecret(
                tls.certificate(),
                toPem("CERTIFICATE", keyStore.getCertificate(KEY_ALIAS).getEncoded()));
        writeSecret(
                tls.privateKey(),
                toPem("PRIVATE KEY", keyStore.getKey(KEY_ALIAS, password).getEncoded()));
    }

    static HttpClient createHttpClient(@Nullable TlsFiles tls) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        return (tls == null ? builder : builder.sslContext(createClientContext(tls))).build();
    }

    private static SSLContext createClientContext(TlsFiles tls) {
        try (InputStream certificate = Files.newInputStream(tls.caCertificate())) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            trustStore.setCertificateEntry(
                    KEY_ALIAS, CertificateFactory.getInstance("X.509").generateCertificate(certificate));
            TrustManagerFactory trustManagers =
                    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trustManagers.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot load " + tls.caCertificate(), e);
        }
    }

    private static String toPem(String label, byte[] content) {
        String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, base64, label);
    }

    private static void writeSecret(Path file, String content) throws IOException {
        Files.setPosixFilePermissions(Files.writeString(file, content), PosixFilePermissions.fromString("rw-------"));
    }
}
