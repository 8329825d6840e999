package io.trimfan.model.network.vector;

import io.trimfan.model.network.Instruction;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.Program;
import io.trimfan.model.network.ScalarType;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Assigns slots to the operands of the candidate stage. It reuses the slot that was freed last, which is in the cache. */
final class SlotAllocator {
    private record Slot(int offset, Deque<Integer> freeList) {}

    private final List<Step> setupSteps;
    private final List<Step> requestSteps;
    private final Map<Integer, Instruction> lastReaderByVariable = new HashMap<>();
    private final Map<Integer, Slot> slotByVariable = new HashMap<>();
    private final Map<Integer, Integer> offsetBySharedOperand = new HashMap<>();
    private final Deque<Integer> freeFloatSlots = new ArrayDeque<>();
    private final Deque<Integer> freeIntegerSlots = new ArrayDeque<>();
    private int size;

    /** Appends the steps that fill a shared operand's slot: to {@code setupSteps} for a literal. */
    SlotAllocator(Program program, List<Step> setupSteps, List<Step> requestSteps) {
        this.setupSteps = setupSteps;
        this.requestSteps = requestSteps;
        for (Instruction instruction : program.candidateStage()) {
            instruction.forEachOperand(operand -> {
                if (!Operands.isLiteral(operand)) {
                    lastReaderByVariable.put(operand, instruction);
                }
            });
        }
        program.outputs().forEach(lastReaderByVariable::remove);
    }

    /** Returns the bytes of all slots. */
    int getSize() {
        return size;
    }

    /** Returns a slot that is never reused. */
    int reserveSlot(ScalarType type) {
        int offset = size;
        size += Workspace.BLOCK_ROW_COUNT * Workspace.getElementSize(type);
        return offset;
    }

    int assignSlot(int variable, ScalarType type) {
        Deque<Integer> freeList = type == ScalarType.FLOAT ? freeFloatSlots : freeIntegerSlots;
        int offset = freeList.isEmpty() ? reserveSlot(type) : freeList.pop();
        slotByVariable.put(variable, new Slot(offset, freeList));
        return offset;
    }

    int getSlot(int operand, ScalarType type) {
        Slot slot = slotByVariable.get(operand);
        if (slot != null) {
            return slot.offset();
        }
        return offsetBySharedOperand.computeIfAbsent(operand, _ -> {
            int offset = reserveSlot(type);
            (Operands.isLiteral(operand) ? setupSteps : requestSteps)
                    .add(ElementSteps.createBroadcastStep(operand, type, offset));
            return offset;
        });
    }

    /** Frees the slots that no instruction after {@code reader} reads. */
    void releaseOperands(Instruction reader) {
        reader.forEachOperand(operand -> {
            Slot slot = reader.equals(lastReaderByVariable.get(operand)) ? slotByVariable.remove(operand) : null;
            if (slot != null) {
                slot.freeList().push(slot.offset());
            }
        });
    }
}
