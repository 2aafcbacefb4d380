package org.baton.runtime.loader;

import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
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

  private LoopInstrumenter() {}

  static byte[] instrumentClass(byte[] classFile) {
    try {
      return CLASS_FILE.transformClass(
          CLASS_FILE.parse(classFile),
          ClassTransform.transformingMethods(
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
