package io.trimfan.store.member;

/**
 * One node of a replicated store, which holds one replica of one shard.
 *
 * @param id unique in the store
 * @param port the port for roots and commands
 * @param peerPort the port for the other members
 * @param adminPort the HTTP port of metrics, health and status
 * @param voter false for a listener, which only serves reads and forwards writes
 */
public record StoreMember(int id, int shard, String host, int port, int peerPort, int adminPort, boolean voter) {
    public StoreMember withVoter(boolean isVoter) {
        return new StoreMember(id, shard, host, port, peerPort, adminPort, isVoter);
    }
}
