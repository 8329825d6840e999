/** Backups, restores and copies of whole feature stores. */
@NullMarked
package io.trimfan.ingest.transfer;

import org.jspecify.annotations.NullMarked;
