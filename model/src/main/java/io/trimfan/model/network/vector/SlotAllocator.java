package io.trimfan.model.network.vector;

import static io.trimfan.model.network.vector.Workspace.BLOCK_ROW_COUNT;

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

    private final MemoryLayout layout;
    private final List<Step> setupSteps;
    private final List<Step> requestSteps;
    private final Map<Integer, Instruction> lastReaderByVariable = new HashMap<>();
    private final Map<Integer, Slot> slotByVariable = new HashMap<>();
    private final Map<Integer, Integer> offsetBySharedOperand = new HashMap<>();
    private final Deque<Integer> freeFloatSlots = new ArrayDeque<>();
    private final Deque<Integer> freeIntegerSlots = new ArrayDeque<>();

    /** Appends the steps that fill a shared operand's slot: to {@code setupSteps} for a literal. */
    SlotAllocator(Program program, MemoryLayout layout, List<Step> setupSteps, List<Step> requestSteps) {
        this.layout = layout;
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
                    .add(ElementSteps.createBroadcastStep(layout.getSharedOffset(operand), type, offset));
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

    private int reserveSlot(ScalarType type) {
        return layout.reserveAligned(BLOCK_ROW_COUNT * Workspace.getElementSize(type));
    }
}
