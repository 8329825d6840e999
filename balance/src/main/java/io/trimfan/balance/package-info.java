/**
 * Which of several interchangeable peers gets a call, and when the call is repeated on another. The peers are a partition's leaves,
 * a shard's store nodes, or a client's roots. Callers pass the time, and nothing here does I/O.
 */
@NullMarked
package io.trimfan.balance;

import org.jspecify.annotations.NullMarked;
