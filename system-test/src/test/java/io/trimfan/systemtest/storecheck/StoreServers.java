package io.trimfan.systemtest.storecheck;

import java.nio.file.Path;
import java.util.List;

/** The processes and disks of a Valkey or Redis Cluster. */
interface StoreServers {
    int SHARD_COUNT = 3;

    /** Starts whatever {@code cluster start} does not, and returns that command's options for the store. */
    List<String> prepareStore();

    List<String> listServers();

    String getAddress(String id);

    long getPid(String id);

    /** Returns the server's process, followed by the process that supervises it, if any. */
    List<Long> listPids(String id);

    /** Returns the directory that a disk fault replaces. */
    Path getDataDirectory(String id);

    /** Stops the server in an orderly way if it is running, and starts it. May wait until it has caught up. */
    void restartServer(String id);
}
