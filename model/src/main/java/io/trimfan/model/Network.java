package io.trimfan.model;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.catalog.Signature;
import io.trimfan.model.network.Program;
import java.util.List;

/** A neural network, or any other graph of tensor operations. It has no link apart from the graph. */
public final class Network implements Model {
    private final Program program;
    private final List<String> outputNames;
    private final Signature signature;

    public Network(Program program, List<String> outputNames) {
        checkArgument(outputNames.size() == program.outputs().length(), "expected one name per output");
        this.program = program;
        this.outputNames = List.copyOf(outputNames);
        signature = program.computeSignature();
    }

    public Program getProgram() {
        return program;
    }

    @Override
    public Signature getSignature() {
        return signature;
    }

    @Override
    public List<String> getOutputNames() {
        return outputNames;
    }

    @Override
    public String getLinkName() {
        return OutputLink.Function.IDENTITY.toString();
    }

    @Override
    public Network withoutLink() {
        return this;
    }
}
