/** Loads feature files into a store, and drafts catalogs from them. */
@NullMarked
package io.trimfan.ingest;

import org.jspecify.annotations.NullMarked;
