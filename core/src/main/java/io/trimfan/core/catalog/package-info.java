/** The catalog of features, their groups, and the signatures that models derive from them. */
@NullMarked
package io.trimfan.core.catalog;

import org.jspecify.annotations.NullMarked;
