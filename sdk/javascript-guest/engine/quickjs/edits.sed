# Edits that scripts/build-javascript-engine.sh applies to quickjs.c.

# Each size class would add a 4 KiB arena to the state of every process.
s/^#define JS_ARENA_LARGE_BLOCKS_ONLY 0$/#define JS_ARENA_LARGE_BLOCKS_ONLY 1/

# The interpreter returns for each call. calls.h explains why.
/^static JSValue JS_CallInternal(JSContext \*caller_ctx,/,/^}/ {
  s/^static JSValue JS_CallInternal(/#include "calls.h"\nstatic no_inline JSValue run_bytecode(Activation *activation, /
  s/JSStackFrame sf_s, \*sf = &sf_s;/JSStackFrame *sf = \&activation->frame;/
  s/if (js_poll_interrupts(caller_ctx))/RESUME_AFTER_CALL(); &/
  s/alloca(alloca_size)/activation->locals/
  /CASE(OP_call0):/,/CASE(OP_return):/ s/ret_val = \(JS_Call[A-Za-z]*Internal\|js_function_apply\)(/SUSPEND_FOR_CALL(); &/
}

$ a #include "internals.h"
