package io.trimfan.ingest.file;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.CountingInputStream;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/** The characters of a text file or pipe, which may be compressed. */
record TextInput(BufferedReader reader, CountingInputStream fileStream, long fileSize) implements Closeable {
    private static final int BUFFER_SIZE = 1 << 16;

    static TextInput open(Path file) throws IOException {
        CountingInputStream fileStream = new CountingInputStream(openBytes(file));
        try {
            InputStream source = CompressedFiles.decompressStream(new BufferedInputStream(fileStream));
            BufferedInputStream content = new BufferedInputStream(source);
            FileSignatures.checkSupported(FileSignatures.peekPrefix(content));
            BOMInputStream text = BOMInputStream.builder()
                    .setInputStream(content)
                    .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                    .get();
            Charset charset = Charset.forName(requireNonNullElse(text.getBOMCharsetName(), "UTF-8"));
            return new TextInput(
                    new BufferedReader(new InputStreamReader(text, charset), BUFFER_SIZE),
                    fileStream,
                    Files.size(file));
        } catch (IOException | RuntimeException e) {
            fileStream.close();
            throw e;
        }
    }

    private static InputStream openBytes(Path file) throws IOException {
        BufferedInputStream stream = new BufferedInputStream(new FileInputStream(file.toFile()));
        try {
            return CompressedFiles.isCompressed(stream) ? CompressedFiles.openVerified(file, stream) : stream;
        } catch (IOException | RuntimeException e) {
            stream.close();
            throw e;
        }
    }

    /** Reads {@code maxLength} characters, or fewer at the end of the file. */
    String readText(int maxLength) throws IOException {
        char[] characters = new char[maxLength];
        int length = IOUtils.read(reader, characters);
        return new String(characters, 0, length);
    }

    /** Like {@link #readText}, without consuming the characters. */
    String peekText(int maxLength) throws IOException {
        reader.mark(maxLength + 1);
        String text = readText(maxLength);
        reader.reset();
        return text;
    }

    double getProgress() {
        return fileSize == 0 ? 0 : (double) fileStream.getCount() / fileSize;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
