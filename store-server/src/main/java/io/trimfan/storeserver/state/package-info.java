/** A shard's state machine: its rows in RocksDB, its log entries and its snapshots. */
@NullMarked
package io.trimfan.storeserver.state;

import org.jspecify.annotations.NullMarked;
