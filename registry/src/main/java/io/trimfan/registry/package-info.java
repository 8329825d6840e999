/** The registry as roots and leaves use it: watches, artifacts and registration. */
@NullMarked
package io.trimfan.registry;

import org.jspecify.annotations.NullMarked;
