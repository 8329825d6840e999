package io.trimfan.registry.storage;

import org.apache.zookeeper.KeeperException;

/** An unchecked {@link KeeperException}. {@link RegistrySession} retries or translates it. */
final class ZnodeException extends RuntimeException {
    private final KeeperException.Code code;

    ZnodeException(KeeperException cause) {
        super(cause.getMessage(), cause);
        code = cause.code();
    }

    KeeperException.Code getCode() {
        return code;
    }
}
