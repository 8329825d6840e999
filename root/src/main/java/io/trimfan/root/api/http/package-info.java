/** What both protocols share below their messages: the port, its connections, authorization and request bodies. */
@NullMarked
package io.trimfan.root.api.http;

import org.jspecify.annotations.NullMarked;
