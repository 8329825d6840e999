package io.trimfan.core.catalog;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;

/** The first 128 bits of the SHA-256 of a signature's canonical text. */
public record SignatureId(long high, long low) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static SignatureId parse(String hex) {
        if (hex.length() != 32 || !hex.chars().allMatch(HexFormat::isHexDigit)) {
            throw invalidArgument("signature ID '%.100s' must be 32 hexadecimal digits", hex);
        }
        return new SignatureId(HexFormat.fromHexDigitsToLong(hex, 0, 16), HexFormat.fromHexDigitsToLong(hex, 16, 32));
    }

    @JsonValue
    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
