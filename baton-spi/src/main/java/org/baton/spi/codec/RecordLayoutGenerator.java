package org.baton.spi.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the layout of a record as straight-line code, without reflection or boxing
 * (journal/decisions/wake-up-cost.md). For {@code record Vote(long index, Round round)} it is
 * equivalent to:
 *
 * <pre>{@code
 * void write(WireWriter out, Object value) {
 *   int start = out.beginRecord();
 *   out.write(((Vote) value).index());
 *   ROUND_LAYOUT.write(out, ((Vote) value).round());
 *   out.endRecord(start);
 * }
 *
 * Object read(WireReader in) {
 *   int outerLimit = in.beginRecord();
 *   var vote = new Vote(in.selectField().readLong(), (Round) ROUND_LAYOUT.read(in.selectField()));
 *   in.endRecord(outerLimit);
 *   return vote;
 * }
 * }</pre>
 *
 * <p>The record may be private to a module's class loader, so the code reaches it through constant
 * method handles, which both JIT compilers inline. The class is hidden, and so can be unloaded with
 * the record.
 */
final class RecordLayoutGenerator {
  private static final ClassDesc LAYOUT = describeClass(Layout.class);
  private static final ClassDesc WRITER = describeClass(WireWriter.class);
  private static final ClassDesc READER = describeClass(WireReader.class);
  private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
  private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, READER);

  private record Component(Class<?> type, MethodHandle accessor, Layout layout, int level) {}

  private final List<Component> components = new ArrayList<>();
  private final List<Object> constants = new ArrayList<>();
  private final MethodHandle constructor;
  private final boolean extensible;

  private RecordLayoutGenerator(Class<?> type, Layouts layouts)
      throws ReflectiveOperationException {
    extensible = layouts.isExtensible();
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    MethodType constructorType = MethodType.methodType(void.class);
    for (RecordComponent component : type.getRecordComponents()) {
      int level = Layout.readLevel(component);
      if (!components.isEmpty() && level < components.getLast().level()) {
        throw new IllegalArgumentException(
            "%s.%s needs a @Since of at least %d, like the component before it"
                .formatted(type.getName(), component.getName(), components.getLast().level()));
      }
      components.add(
          new Component(
              component.getType(),
              eraseTypes(lookup.unreflect(component.getAccessor())),
              layouts.deriveComponent(component.getGenericType()),
              level));
      constructorType = constructorType.appendParameterTypes(component.getType());
    }
    constructor = eraseTypes(lookup.findConstructor(type, constructorType).asFixedArity());
  }

  static Layout generateLayout(Class<?> type, Layouts layouts) {
    try {
      var generator = new RecordLayoutGenerator(type, layouts);
      byte[] classFile =
          ClassFile.of().build(LAYOUT.nested(type.getSimpleName()), generator::addMembers);
      return MethodHandles.lookup()
          .defineHiddenClassWithClassData(classFile, List.copyOf(generator.constants), true)
          .lookupClass()
          .asSubclass(Layout.class)
          .getDeclaredConstructor()
          .newInstance()
          .includeLevel(
              generator.components.stream()
                  .mapToInt(it -> Math.max(it.level(), it.layout().getLevel()))
                  .max()
                  .orElse(0));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot access the record " + type.getName(), e);
    }
  }

  private void addMembers(ClassBuilder builder) {
    builder
        .withSuperclass(LAYOUT)
        .withMethodBody(
            INIT_NAME,
            MTD_void,
            0,
            code -> code.aload(0).invokespecial(LAYOUT, INIT_NAME, MTD_void).return_())
        .withMethodBody("write", WRITE, 0, this::emitWrite)
        .withMethodBody("read", READ, 0, this::emitRead);
  }

  private void emitWrite(CodeBuilder code) {
    emitBeginRecord(code, WRITER);
    Label end = code.newLabel();
    for (Component component : components) {
      if (component.level() > 0) {
        code.aload(1)
            .loadConstant(component.level())
            .invokevirtual(WRITER, "includesLevel", MethodTypeDesc.of(CD_boolean, CD_int))
            .ifeq(end);
      }
      if (component.type().isPrimitive()) {
        MethodTypeDesc overload = MethodTypeDesc.of(CD_void, describeClass(component.type()));
        loadWriterAndValue(code, component).invokevirtual(WRITER, "write", overload);
      } else {
        loadConstant(code, component.layout(), LAYOUT);
        loadWriterAndValue(code, component).invokevirtual(LAYOUT, "write", WRITE);
      }
    }
    emitEndRecord(code.labelBinding(end), WRITER).return_();
  }

  private CodeBuilder loadWriterAndValue(CodeBuilder code, Component component) {
    loadConstant(code.aload(1), component.accessor(), CD_MethodHandle);
    return emitInvokeExact(code.aload(2), component.accessor());
  }

  private void emitRead(CodeBuilder code) {
    emitBeginRecord(code, READER);
    loadConstant(code, constructor, CD_MethodHandle);
    for (Component component : components) {
      if (component.type().isPrimitive()) {
        String name = component.type().getName();
        String method = "read" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
        loadFieldReader(code)
            .invokevirtual(READER, method, MethodTypeDesc.of(describeClass(component.type())));
      } else {
        loadConstant(code, component.layout(), LAYOUT);
        loadFieldReader(code).invokevirtual(LAYOUT, "read", READ);
      }
    }
    emitEndRecord(emitInvokeExact(code, constructor), READER).areturn();
  }

  private CodeBuilder loadFieldReader(CodeBuilder code) {
    code.aload(1);
    return extensible ? code.invokevirtual(READER, "selectField", MethodTypeDesc.of(READER)) : code;
  }

  private void emitBeginRecord(CodeBuilder code, ClassDesc stream) {
    if (extensible) {
      code.aload(1).invokevirtual(stream, "beginRecord", MethodTypeDesc.of(CD_int)).istore(3);
    }
  }

  private CodeBuilder emitEndRecord(CodeBuilder code, ClassDesc stream) {
    if (extensible) {
      code.aload(1).iload(3).invokevirtual(stream, "endRecord", MethodTypeDesc.of(CD_void, CD_int));
    }
    return code;
  }

  private void loadConstant(CodeBuilder code, Object value, ClassDesc type) {
    code.ldc(DynamicConstantDesc.ofNamed(BSM_CLASS_DATA_AT, DEFAULT_NAME, type, constants.size()));
    constants.add(value);
  }

  private static CodeBuilder emitInvokeExact(CodeBuilder code, MethodHandle handle) {
    return code.invokevirtual(
        CD_MethodHandle, "invokeExact", handle.type().describeConstable().orElseThrow());
  }

  private static MethodHandle eraseTypes(MethodHandle handle) {
    return handle.asType(handle.type().erase());
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
