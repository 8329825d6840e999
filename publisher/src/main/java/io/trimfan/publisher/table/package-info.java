/** The full rows by ordinal, which are the state that the stream replicates. */
@NullMarked
package io.trimfan.publisher.table;

import org.jspecify.annotations.NullMarked;
