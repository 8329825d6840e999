/** Reads model files, and binds the features that they name to a catalog. */
@NullMarked
package io.trimfan.model.importer;

import org.jspecify.annotations.NullMarked;
