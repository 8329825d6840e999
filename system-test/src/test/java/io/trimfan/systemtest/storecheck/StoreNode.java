package io.trimfan.systemtest.storecheck;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.HttpCalls;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.blackbox.Network.Host;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.blackbox.Threads;
import java.time.Duration;

/** One replica of one shard. */
record StoreNode(int id, int shard, NodeProcess process, Disk disk) {
    static final int CLIENT_PORT = 7400;
    static final int PEER_PORT = 7401;
    static final int ADMIN_PORT = 7402;

    Host getHost() {
        return process.getHost();
    }

    /** Returns a missing node if there is no answer. */
    JsonNode readStatus() {
        if (!process.isRunning()) {
            return MissingNode.getInstance();
        }
        Call call = process.sendGet("/status");
        return call.isSuccessful() ? JsonText.parse(call.body()) : MissingNode.getInstance();
    }

    /** Returns 0 if there is no answer. */
    double readMetric(String name) {
        return process.isRunning()
                ? HttpCalls.parseMetric(process.sendGet("/metrics"), name).sum()
                : 0;
    }

    /** Saves what a snapshot of the running node's volume would hold. */
    void copyDisk() {
        process.setPaused(true);
        // A thread stops only after its current system call.
        Threads.sleepFor(Duration.ofMillis(50));
        disk.saveCopy();
        process.setPaused(false);
    }

    @Override
    public String toString() {
        return "store-" + id;
    }
}
