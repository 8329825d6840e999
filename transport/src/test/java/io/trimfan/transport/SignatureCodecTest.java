package io.trimfan.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SignatureCodecTest {
    @Test
    void compressedSignatureHasATenthOfTheBytesAndEqualFeatures() {
        Signature signature = createSignature("complete");
        ByteBuf compressed = encodeSignature(signature, true);

        assertThat(compressed.readableBytes())
                .isLessThan(encodeSignature(signature, false).readableBytes() / 10);
        assertThat(SignatureCodec.readSignature(compressed).getFeatures()).isEqualTo(signature.getFeatures());
    }

    @Test
    void truncatedCompressedSignatureIsAProtocolError() {
        ByteBuf compressed = encodeSignature(createSignature("truncated"), true);

        assertThatThrownBy(() -> SignatureCodec.readSignature(compressed.slice(0, 100)))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("the compressed signature is malformed");
    }

    @Test
    void paddingIsRequiredOfASignatureThatCompressesTooWell() {
        Signature signature = createSignature("x".repeat(200));
        ByteBuf padded = encodeSignature(signature, true);

        assertThatThrownBy(() -> SignatureCodec.readSignature(padded.slice(0, padded.readableBytes() - 1)))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("expands to more than");
        assertThat(SignatureCodec.readSignature(padded)).isEqualTo(signature);
    }

    /** The codec caches what it has read, so each test needs another {@code namePrefix}. */
    private static Signature createSignature(String namePrefix) {
        return Signature.of(IntStream.range(0, 800)
                .mapToObj(index -> Feature.of(namePrefix + index, Scope.USER, ValueType.FLOAT32))
                .toList());
    }

    private static ByteBuf encodeSignature(Signature signature, boolean compresses) {
        ByteBuf bytes = Unpooled.buffer();
        SignatureCodec.writeSignature(bytes, signature, compresses);
        return bytes;
    }
}
