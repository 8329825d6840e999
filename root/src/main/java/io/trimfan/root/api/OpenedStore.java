package io.trimfan.root.api;

/**
 * A root's answer to {@code admin switch-store}. Its registration cannot have these keys, which would hide it from earlier releases.
 *
 * @param ready whether the root passes {@code /health/ready}
 */
public record OpenedStore(String storeId, boolean ready) {
    public static final String PATH = "/v1/store";
}
