/** The client API as JSON over HTTP. */
@NullMarked
package io.trimfan.root.api.json;

import org.jspecify.annotations.NullMarked;
