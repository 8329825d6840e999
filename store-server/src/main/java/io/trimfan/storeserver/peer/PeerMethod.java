package io.trimfan.storeserver.peer;

import io.trimfan.node.Role;

/**
 * The calls on a node's peer port. A request names its method, and each method requires one role's token. Every leaf has
 * the node token, so that grants nothing that changes a node.
 */
public enum PeerMethod {
    /** The only method for a caller that does not know the node's identity. */
    GET_STATE(Role.NODE),
    /** Gives a node with an empty disk the disk IDs of a new store's initial voters. */
    CREATE_STORE(Role.ADMIN),
    REQUEST_VOTE(Role.ADMIN),
    APPEND_ENTRIES(Role.ADMIN),
    INSTALL_SNAPSHOT(Role.ADMIN),
    START_ELECTION(Role.ADMIN),
    /** Extends a voter's log while the shard has no leader. */
    RELAY_ENTRY(Role.ADMIN),
    /** Appends batches to the leader's log, and returns a proposal ID without waiting for the commit. */
    PROPOSE_ENTRY(Role.ADMIN),
    /** Like {@link #PROPOSE_ENTRY}, and says how to probe the sender of each batch. */
    PROPOSE_BATCHES(Role.ADMIN),
    /** Returns once the client that sent a forwarded batch has answered a probe. */
    PROBE_SENDER(Role.ADMIN),
    /** Returns the results of a proposal, once it is committed. */
    AWAIT_PROPOSAL(Role.ADMIN),
    /** Leaves the final position of a voter that is stopping. */
    RECORD_STOP(Role.ADMIN),
    ADD_LISTENER(Role.ADMIN),
    REPLACE_VOTER(Role.ADMIN),
    OVERRIDE_GUARD(Role.ADMIN);

    private final Role role;

    PeerMethod(Role role) {
        this.role = role;
    }

    Role getRole() {
        return role;
    }
}
