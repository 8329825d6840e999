/** A node's part in its shard's Raft group: Ratis, the vote guard, read indexes and forwarding. */
@NullMarked
package io.trimfan.storeserver.raft;

import org.jspecify.annotations.NullMarked;
