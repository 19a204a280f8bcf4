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

# The cycle collector sees only young objects, and must not take an old one for its own garbage.
/^static void js_trigger_gc(/,/^}/ {
  s/^static void js_trigger_gc(/#include "collector.h"\n&/
  s/bool force_gc;/collect_if_due(rt); return; &/
}
s/^    size_t malloc_gc_threshold;$/& size_t remaining_allocation_count;/
/^static void gc_scan_incref_child(/,/^}/ s/JS_REF_COUNT(p) == 1/& \&\& JS_GC_MARK(p)/
/^static void js_free_value_rt(JSRuntime \*rt, JSValue v)$/,/^}/ s/if (rt->gc_phase != JS_GC_PHASE_REMOVE_CYCLES) {/free_with_cycles(rt, p); &/
/^static void js_free_value_rt(JSRuntime \*rt, JSValue v)$/,/^}/ s/JS_FreeValueRT(rt, p->left);/if (postpone_rope(rt, p)) break; &/

# The atoms of the image have no reference counts, which would be process state. See pin_atoms.
s/^static inline bool __JS_AtomIsConst(/static int pinned_atom_count = JS_ATOM_END;\n&/
s/return (int32_t)v < JS_ATOM_END;/return (int32_t)v < pinned_atom_count;/

# Functions share the text of their file. sources.h explains why.
s/^static __exception int js_parse_class(JSParseState \*s, bool is_class_expr,$/#include "sources.h"\n&/
s/fd->source = js_strndup(/fd->source = copy_source(/
s/js_free(ctx, \([a-z_]*fd->source\));/free_source(ctx->rt, \1);/
s/js_free_rt(rt, b->source);/free_source(rt, b->source);/
s/^    b->source = fd->source;$/& strip_runtime_source(ctx, b, fd->filename);/

# hidden-state.h tells the variables of a module from those of a closure.
/^static JSVarRef \*js_create_module_var(/,/^}/ {
  s/^static JSVarRef/#define TOP_LEVEL_VARIABLE_MARK 2\n&/
  s/is_detached = true;/is_detached = TOP_LEVEL_VARIABLE_MARK;/
}

$ a #include "internals.h"
$ a #include "hidden-state.h"
$ a #include "queue.h"
