package org.baton.runtime.loader;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.util.HashSet;
import java.util.Set;

/** Inserts {@link AbandonedThreads#checkCurrentThread} before each backward jump of a class. */
final class LoopInstrumenter {
  /** The call changes no stack map frame. Computing the frames would need other classes. */
  private static final ClassFile CLASS_FILE =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

  private static final ClassDesc CHECK_CLASS = ClassDesc.of(AbandonedThreads.class.getName());

  private static final int IFEQ = Opcode.IFEQ.bytecode();
  private static final int GOTO = Opcode.GOTO.bytecode();
  private static final int IFNULL = Opcode.IFNULL.bytecode();
  private static final int IFNONNULL = Opcode.IFNONNULL.bytecode();
  private static final int GOTO_W = Opcode.GOTO_W.bytecode();

  private LoopInstrumenter() {}

  static byte[] instrumentClass(byte[] classFile) {
    try {
      ClassModel model = CLASS_FILE.parse(classFile);
      Set<MethodModel> loopMethods = new HashSet<>();
      for (MethodModel method : model.methods()) {
        if (method.code().orElse(null) instanceof CodeAttribute code
            && mayJumpBackward(code.codeArray())) {
          loopMethods.add(method);
        }
      }
      if (loopMethods.isEmpty()) {
        return classFile;
      }
      return CLASS_FILE.transformClass(
          model,
          ClassTransform.transformingMethods(
              loopMethods::contains,
              (method, element) -> {
                if (element instanceof CodeModel code) {
                  method.withCode(builder -> instrumentCode(code, builder));
                } else {
                  method.with(element);
                }
              }));
    } catch (IllegalArgumentException _) {
      // A method has no room for the calls, or the class is invalid, which its definition reports.
      return classFile;
    }
  }

  /**
   * Takes every byte for an opcode, so it misses no jump. Decoding the instructions of all methods
   * would cost a member more CPU time than the rest of a swap (journal/decisions/swap-cost.md).
   */
  private static boolean mayJumpBackward(byte[] code) {
    for (int index = 0; index + 2 < code.length; index++) {
      int opcode = code[index] & 0xFF;
      if (opcode == GOTO_W) {
        return true;
      }
      if ((opcode >= IFEQ && opcode <= GOTO) || opcode == IFNULL || opcode == IFNONNULL) {
        int offset = code[index + 1] << Byte.SIZE | (code[index + 2] & 0xFF);
        if (offset <= 0 && index + offset >= 0) {
          return true;
        }
      }
    }
    return false;
  }

  private static void instrumentCode(CodeModel code, CodeBuilder builder) {
    Set<Label> earlierLabels = new HashSet<>();
    for (CodeElement element : code) {
      if (element instanceof LabelTarget target) {
        earlierLabels.add(target.label());
      } else if (element instanceof BranchInstruction branch
          && earlierLabels.contains(branch.target())) {
        builder.invokestatic(CHECK_CLASS, "checkCurrentThread", MTD_void);
      }
      builder.with(element);
    }
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(frames -> builder.with(StackMapTableAttribute.of(frames.entries())));
  }
}
