package io.trimfan.registry.storage;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.NoNodeException;
import org.apache.zookeeper.KeeperException.NodeExistsException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Blocking znode operations in one ZooKeeper session. Valid only inside {@link RegistrySession#runOperation}. */
public final class Znodes {
    public static final int ANY_VERSION = -1;

    private static final int READ_BATCH_SIZE = 100;

    /** Holds a batch of znodes of the largest size, 1 MiB, so that oversized registrations block no read. */
    static final int MAX_RESPONSE_SIZE = (READ_BATCH_SIZE + 1) << 20;

    private interface Call<T extends @Nullable Object> {
        T run() throws KeeperException, InterruptedException;
    }

    private final ZooKeeper zooKeeper;
    private final AccessPolicy accessPolicy;
    private final @Nullable Watcher watcher;

    Znodes(ZooKeeper zooKeeper, AccessPolicy accessPolicy, @Nullable Watcher watcher) {
        this.zooKeeper = zooKeeper;
        this.accessPolicy = accessPolicy;
        this.watcher = watcher;
    }

    /** Returns a view in which {@link #findRecord} and {@link #listChildren} also set a one-time watch. */
    public Znodes withWatcher(Watcher newWatcher) {
        return new Znodes(zooKeeper, accessPolicy, newWatcher);
    }

    public long getSessionId() {
        return zooKeeper.getSessionId();
    }

    /** Makes later reads include every change acknowledged so far, even if the connected member lags. */
    public void syncWithLeader() {
        runCall(() -> {
            zooKeeper.sync("/");
            return true;
        });
    }

    public @Nullable Stat findStat(String path) {
        return Znodes.<@Nullable Stat>runCall(() -> zooKeeper.exists(path, watcher));
    }

    public boolean isOwnedBySession(String path) {
        Stat stat = findStat(path);
        return stat != null && stat.getEphemeralOwner() == getSessionId();
    }

    public <T> @Nullable T findRecord(String path, Class<T> type) {
        byte[] stored = findData(path);
        return stored == null ? null : RecordCodec.decodeRecord(stored, type, path);
    }

    public byte @Nullable [] findData(String path) {
        return Znodes.<byte @Nullable []>runCall(() -> {
            try {
                return zooKeeper.getData(path, watcher, null);
            } catch (NoNodeException _) {
                // Only exists() can watch for a znode's creation.
                return watcher != null && findStat(path) != null ? findData(path) : null;
            }
        });
    }

    /** Reads small records in few round trips, omitting those that do not exist. */
    <T> List<T> findRecords(List<String> paths, Class<T> type) {
        return findBatchedData(paths, Set.of(KeeperException.Code.NONODE)).entrySet().stream()
                .map(entry -> RecordCodec.decodeRecord(entry.getValue(), type, entry.getKey()))
                .toList();
    }

    /** Omits the znodes that do not exist, and those whose ACL denies the read. */
    Map<String, byte[]> findReadableData(List<String> paths) {
        return findBatchedData(paths, Set.of(KeeperException.Code.NONODE, KeeperException.Code.NOAUTH));
    }

    private Map<String, byte[]> findBatchedData(List<String> paths, Set<KeeperException.Code> ignoredErrors) {
        Map<String, byte[]> dataByPath = new LinkedHashMap<>();
        for (List<String> batch : Lists.partition(paths, READ_BATCH_SIZE)) {
            List<OpResult> results = runCall(
                    () -> zooKeeper.multi(batch.stream().map(Op::getData).toList()));
            for (int index = 0; index < batch.size(); index++) {
                if (results.get(index) instanceof OpResult.GetDataResult result) {
                    dataByPath.put(batch.get(index), result.getData());
                } else if (results.get(index) instanceof OpResult.ErrorResult error
                        && !ignoredErrors.contains(KeeperException.Code.get(error.getErr()))) {
                    throw new ZnodeException(
                            KeeperException.create(KeeperException.Code.get(error.getErr()), batch.get(index)));
                }
            }
        }
        return dataByPath;
    }

    /** Returns the sorted names of the children of {@code path}: none if it does not exist. */
    public List<String> listChildren(String path) {
        return runCall(() -> {
            try {
                return zooKeeper.getChildren(path, watcher).stream().sorted().toList();
            } catch (NoNodeException _) {
                return List.of();
            }
        });
    }

    public Op prepareCreate(String path, byte[] data, CreateMode mode) {
        return Op.create(path, data, accessPolicy.createAcl(path), mode);
    }

    /** Applies all of {@code operations} or none. */
    public void applyOperations(List<Op> operations) {
        runCall(() -> zooKeeper.multi(operations));
    }

    /** Like {@link #applyOperations}, but returns false if a znode to create exists or one to delete does not. */
    public boolean tryOperations(List<Op> operations) {
        return runCall(() -> {
            try {
                zooKeeper.multi(operations);
                return true;
            } catch (NoNodeException | NodeExistsException _) {
                return false;
            }
        });
    }

    /** Applies the access policy to {@code path} and its descendants, which may have been created without one. */
    public void applyAccessPolicy(String path) {
        boolean isCurrent = runCall(() -> {
            try {
                return zooKeeper.getACL(path, null).equals(accessPolicy.createAcl(path));
            } catch (NoNodeException _) {
                return true;
            }
        });
        if (!isCurrent) {
            // Descendants come first, so a current ACL implies that the whole subtree is current.
            listChildren(path).forEach(child -> applyAccessPolicy(path + "/" + child));
            runCall(() -> zooKeeper.setACL(path, accessPolicy.createAcl(path), ANY_VERSION));
        }
    }

    private static <T extends @Nullable Object> T runCall(Call<T> call) {
        try {
            return call.run();
        } catch (KeeperException e) {
            throw new ZnodeException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for the registry");
        }
    }
}
