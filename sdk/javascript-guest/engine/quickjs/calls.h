// Runs JavaScript calls without the interpreter's frame on the stack.
//
// The VM charges a frame by the size of its function, so only 60 frames of the interpreter fit.
// edits.sed therefore makes it return at each call instruction. The small run_function performs the
// call, and enters the interpreter again (journal/decisions/javascript-engine.md).

// Ordinary recursion throws a RangeError at this depth, before it reaches the VM's stack limit.
#define MAX_CALL_DEPTH 1000

static int call_depth;

static const uint8_t OPCODE_GROUPS[256] = {
#include "opcode-groups.h"
};

typedef struct {
    JSStackFrame frame;
    // The arguments, variables and operand stack of an ordinary function. A generator owns its own.
    JSValue *locals;
    // NULL unless the interpreter is suspended at the call instruction `opcode`.
    JSStackFrame *suspended_frame;
    JSValue *stack_pointer;
    int opcode;
    // The argument count, or the mode of OP_apply.
    int immediate;
    // Whether `this` or `new.target` is an operand.
    bool has_receiver;
    JSValue call_result;
} Activation;

static JSValue run_bytecode(Activation *activation, JSContext *context, JSValueConst function,
                            JSValueConst this_value, JSValueConst new_target, int argument_count,
                            JSValueConst *arguments, int flags);

// Both macros expand in the interpreter, and name its variables and labels.
#define SUSPEND_FOR_CALL()                \
    do {                                  \
        activation->suspended_frame = sf; \
        activation->stack_pointer = sp;   \
        activation->opcode = opcode;      \
        return JS_UNDEFINED;              \
    } while (0)

#define RESUME_AFTER_CALL()                                                   \
    if (activation->suspended_frame) {                                        \
        sf = activation->suspended_frame;                                     \
        activation->suspended_frame = NULL;                                   \
        p = JS_VALUE_GET_OBJ(sf->cur_func);                                   \
        b = p->u.func.function_bytecode;                                      \
        ctx = b->realm;                                                       \
        var_refs = p->u.func.var_refs;                                        \
        local_buf = activation->locals;                                       \
        arg_buf = sf->arg_buf;                                                \
        var_buf = sf->var_buf;                                                \
        stack_buf = var_buf + b->var_count;                                   \
        sp = activation->stack_pointer;                                       \
        pc = sf->cur_pc;                                                      \
        ret_val = activation->call_result;                                    \
        if (JS_IsException(ret_val))                                          \
            goto exception;                                                   \
        if (activation->opcode == OP_tail_call || activation->opcode == OP_tail_call_method) \
            goto done;                                                        \
        *sp++ = ret_val;                                                      \
        goto restart;                                                         \
    }

// The helpers are not inlined, so that their size is not charged for each level of a recursion.

// Returns the first operand of the suspended call instruction, and sets its `immediate`.
static no_inline JSValue *find_operands(Activation *activation)
{
    int opcode = activation->opcode;
    activation->immediate = opcode >= OP_call0 && opcode <= OP_call3
                                ? opcode - OP_call0
                                : get_u16(activation->suspended_frame->cur_pc - 2);
    if (opcode == OP_apply)
        return activation->stack_pointer - 3;
    activation->has_receiver =
        opcode == OP_call_constructor || opcode == OP_call_method || opcode == OP_tail_call_method;
    return activation->stack_pointer - activation->immediate - 1 - activation->has_receiver;
}

static no_inline void pop_operands(JSContext *context, Activation *activation, JSValue *operands)
{
    for (JSValue *operand = operands; operand < activation->stack_pointer; operand++)
        JS_FreeValue(context, *operand);
    activation->stack_pointer = operands;
}

// Returns the size of `Activation.locals`, or -1 after it has thrown a stack overflow.
static no_inline int measure_locals(JSContext *context, JSValueConst function)
{
    int byte_count = 0;
    if (JS_GetClassID(function) == JS_CLASS_BYTECODE_FUNCTION) {
        JSFunctionBytecode *code = JS_VALUE_GET_OBJ(function)->u.func.function_bytecode;
        byte_count = sizeof(JSValue) * (code->arg_count + code->var_count + code->stack_size) +
                     sizeof(JSVarRef *) * code->var_ref_count;
    }
    if (call_depth < MAX_CALL_DEPTH && !js_check_stack_overflow(context->rt, byte_count))
        return byte_count;
    JS_ThrowStackOverflow(context);
    return -1;
}

static no_inline JSValue run_function(JSContext *context, JSValueConst function,
                                      JSValueConst this_value, JSValueConst new_target,
                                      int argument_count, JSValueConst *arguments, int flags)
{
    int locals_bytes = measure_locals(context, function);
    if (locals_bytes < 0)
        return JS_EXCEPTION;
    Activation activation;
    activation.locals = alloca(locals_bytes);
    activation.suspended_frame = NULL;
    call_depth++;
    for (;;) {
        JSValue result = run_bytecode(&activation, context, function, this_value, new_target,
                                      argument_count, arguments, flags);
        if (!activation.suspended_frame) {
            call_depth--;
            return result;
        }
        JSValue *operands = find_operands(&activation);
        int immediate = activation.immediate;
        if (activation.opcode == OP_apply)
            result = js_function_apply(context, operands[0], 2, vc(operands + 1), immediate);
        else if (activation.opcode == OP_call_constructor)
            result = JS_CallConstructorInternal(context, operands[0], operands[1], immediate, vc(operands + 2), 0);
        else
            result = JS_CallInternal(context, operands[activation.has_receiver],
                                     activation.has_receiver ? operands[0] : JS_UNDEFINED, JS_UNDEFINED,
                                     immediate, vc(operands + 1 + activation.has_receiver), 0);
        activation.call_result = result;
        pop_operands(context, &activation, operands);
    }
}

static no_inline JSValue
JS_CallInternal(JSContext *context, JSValueConst function, JSValueConst this_value,
                JSValueConst new_target, int argument_count, JSValueConst *arguments, int flags)
{
    if (JS_IsObject(function)) {
        JSClassCall *call = context->rt->class_array[JS_VALUE_GET_OBJ(function)->class_id].call;
        // Only a bytecode function, and an object that is no function, have none.
        if (call)
            return call(context, function, this_value, argument_count, arguments, flags);
    }
    return run_function(context, function, this_value, new_target, argument_count, arguments, flags);
}
