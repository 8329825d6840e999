/** The interface that each kind of store implements, and the code that the implementations share. */
@NullMarked
package io.trimfan.store.backend;

import org.jspecify.annotations.NullMarked;
