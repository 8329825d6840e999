/** Payloads that name candidate rows by key, and the leaf's cache that resolves the keys. */
@NullMarked
package io.trimfan.core.reuse;

import org.jspecify.annotations.NullMarked;
