/** Changes of entities: their encoding, and the rule that applies them in every store. */
@NullMarked
package io.trimfan.core.change;

import org.jspecify.annotations.NullMarked;
