/** Streaming readers of JSON Lines, CSV and Parquet files. */
@NullMarked
package io.trimfan.ingest.file;

import org.jspecify.annotations.NullMarked;
