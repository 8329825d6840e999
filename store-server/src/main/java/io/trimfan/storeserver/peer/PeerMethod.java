package io.trimfan.storeserver.peer;

import io.trimfan.node.Role;

/** The calls on a node's peer port. A request names its method, and each method requires one role's token. */
public enum PeerMethod {
    /** The only method for a caller that does not know the node's identity. */
    GET_STATE(Role.NODE),
    REQUEST_VOTE(Role.NODE),
    APPEND_ENTRIES(Role.NODE),
    INSTALL_SNAPSHOT(Role.NODE),
    START_ELECTION(Role.NODE),
    /** Appends batches to the leader's log, and returns a proposal ID without waiting for the commit. */
    PROPOSE_ENTRY(Role.NODE),
    /** Returns the results of a proposal, once it is committed. */
    AWAIT_PROPOSAL(Role.NODE),
    ADD_LISTENER(Role.NODE),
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
