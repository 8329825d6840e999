/** Loads of tables from other leaves. See journal/table-distribution.md. */
@NullMarked
package io.trimfan.stream.relay;

import org.jspecify.annotations.NullMarked;
