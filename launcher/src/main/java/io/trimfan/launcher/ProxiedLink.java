package io.trimfan.launcher;

/**
 * A link whose client connects to {@link #PROXY_HOST} on the server's port numbers. The caller runs the proxy there.
 * Roots, leaves and store nodes advertise one address, so one such link redirects all their clients.
 */
public record ProxiedLink(String clientId, String serverId) {
    public static final String PROXY_HOST = "127.0.0.2";

    /** The client ID of any process that is not a node. */
    public static final String EXTERNAL_CLIENT = "external";
}
