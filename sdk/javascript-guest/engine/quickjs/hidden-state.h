// The state of an object that no property or item shows. src/variables.rs detects changes in it.

static void visit_slot(Visitor *visit, void *closure, JSValue value)
{
    visit(closure, JS_IsUninitialized(value) ? JS_UNDEFINED : value, JS_ATOM_NULL, 0);
}

static struct {
    Visitor *visit;
    void *closure;
} mark_visitor;

static void visit_marked_object(JSRuntime *runtime, JSGCObjectHeader *header)
{
    if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT)
        visit_slot(mark_visitor.visit, mark_visitor.closure, JS_MKPTR(JS_TAG_OBJECT, header));
}

static void visit_suspended_frame(Visitor *visit, void *closure, JSStackFrame *frame)
{
    visit_slot(visit, closure, js_int32((uintptr_t)frame->cur_pc));
    for (JSValue *slot = frame->arg_buf; slot < frame->cur_sp; slot++)
        visit_slot(visit, closure, *slot);
}

// Visits a function's properties, and every object's getters and setters.
static void visit_hidden_properties(JSContext *context, JSValue value, Visitor *visit, void *closure)
{
    JSObject *object = JS_VALUE_GET_OBJ(value);
    for (int index = 0; index < object->shape->prop_count; index++) {
        JSShapeProperty property = get_shape_prop(object->shape)[index];
        if (property.atom == JS_ATOM_NULL)
            continue;
        // The first read of a lazy property would otherwise count as a change.
        if ((property.flags & JS_PROP_TMASK) == JS_PROP_AUTOINIT)
            JS_FreeValue(context, JS_GetProperty(context, value, property.atom));
        if ((property.flags & JS_PROP_TMASK) == JS_PROP_VARREF && object->class_id == JS_CLASS_MAPPED_ARGUMENTS)
            visit_slot(visit, closure, *object->prop[index].u.var_ref->pvalue);
        if ((property.flags & JS_PROP_TMASK) != JS_PROP_GETSET)
            continue;
        JSObject *accessors[] = {object->prop[index].u.getset.getter, object->prop[index].u.getset.setter};
        for (int side = 0; side < 2; side++)
            visit_slot(visit, closure, accessors[side] ? JS_MKPTR(JS_TAG_OBJECT, accessors[side]) : JS_UNDEFINED);
    }
    if (JS_IsFunction(context, value))
        visit_shape(context, object, visit, closure);
}

// Visits all that `visit_items` and `visit_properties` omit, except for `visit_inherited_state`, the bytes
// of `get_hidden_bytes`, and the top-level variables that a function captures.
void visit_hidden_state(JSContext *context, JSValue value, Visitor *visit, void *closure)
{
    JSObject *object = JS_VALUE_GET_OBJ(value);
    JSClassID class_id = object->class_id;
    visit_hidden_properties(context, value, visit, closure);
    visit_slot(visit, closure, js_bool(object->extensible));
    if (js_class_has_bytecode(class_id)) {
        for (int index = 0; index < object->u.func.function_bytecode->closure_var_count; index++) {
            JSVarRef *variable = object->u.func.var_refs[index];
            if (variable && variable->is_detached != TOP_LEVEL_VARIABLE_MARK)
                visit_slot(visit, closure, *variable->pvalue);
        }
    } else if (class_id == JS_CLASS_WEAKMAP || class_id == JS_CLASS_WEAKSET) {
        visit_records(object, true, visit, closure);
    } else if (class_id == JS_CLASS_ARGUMENTS || class_id == JS_CLASS_MAPPED_ARGUMENTS) {
        for (uint32_t index = 0; object->fast_array && index < object->u.array.count; index++)
            visit_slot(visit, closure, class_id == JS_CLASS_ARGUMENTS ? object->u.array.u.values[index]
                                                                      : *object->u.array.u.var_refs[index]->pvalue);
    } else if (class_id == JS_CLASS_ARRAY_BUFFER) {
        visit_slot(visit, closure, js_bool(object->u.array_buffer->detached));
    } else if (class_id == JS_CLASS_DATE) {
        visit_slot(visit, closure, object->u.object_data);
    } else if (class_id == JS_CLASS_PROMISE) {
        visit_slot(visit, closure, js_int32(object->u.promise_data->promise_state));
        visit_slot(visit, closure, object->u.promise_data->promise_result);
        struct list_head *link;
        list_for_each(link, &object->u.promise_data->promise_reactions[0])
            visit_slot(visit, closure, JS_TRUE);
    } else if (class_id == JS_CLASS_REGEXP) {
        // `compile` replaces the bytecode, which includes the flags.
        visit_slot(visit, closure, JS_MKPTR(JS_TAG_STRING, object->u.regexp.bytecode));
    } else if (class_id == JS_CLASS_GENERATOR) {
        if (object->u.generator_data->state != JS_GENERATOR_STATE_COMPLETED)
            visit_suspended_frame(visit, closure, &object->u.generator_data->func_state.frame);
    } else if (class_id == JS_CLASS_ASYNC_GENERATOR) {
        if (object->u.async_generator_data->state < JS_ASYNC_GENERATOR_STATE_AWAITING_RETURN)
            visit_suspended_frame(visit, closure, &object->u.async_generator_data->func_state.frame);
    } else if (class_id != JS_CLASS_ARRAY && class_id != JS_CLASS_MAP && class_id != JS_CLASS_SET) {
        // Such as a proxy's target, a view's buffer or a bound argument.
        JSClassGCMark *mark = context->rt->class_array[class_id].gc_mark;
        mark_visitor.visit = visit;
        mark_visitor.closure = closure;
        if (mark)
            mark(context->rt, value, visit_marked_object);
    }
}

// Visits the prototype, the object whose prototype `super` means, and the function of a generator.
void visit_inherited_state(JSContext *context, JSValue value, Visitor *visit, void *closure)
{
    JSObject *object = JS_VALUE_GET_OBJ(value);
    JSClassID class_id = object->class_id;
    if (object->shape->proto)
        visit_slot(visit, closure, JS_MKPTR(JS_TAG_OBJECT, object->shape->proto));
    if (js_class_has_bytecode(class_id) && object->u.func.home_object)
        visit_slot(visit, closure, JS_MKPTR(JS_TAG_OBJECT, object->u.func.home_object));
    if (class_id == JS_CLASS_GENERATOR && object->u.generator_data->state != JS_GENERATOR_STATE_COMPLETED)
        visit_slot(visit, closure, object->u.generator_data->func_state.frame.cur_func);
    if (class_id == JS_CLASS_ASYNC_GENERATOR &&
        object->u.async_generator_data->state < JS_ASYNC_GENERATOR_STATE_AWAITING_RETURN)
        visit_slot(visit, closure, object->u.async_generator_data->func_state.frame.cur_func);
}

// Returns the contents of a buffer, or the status of an iterator, proxy or disposable stack, and sets
// their `length`.
const uint8_t *get_hidden_bytes(JSContext *context, JSValue value, size_t *length)
{
    JSObject *object = JS_VALUE_GET_OBJ(value);
    if (object->class_id == JS_CLASS_ARRAY_BUFFER) {
        *length = object->u.array_buffer->byte_length;
        return object->u.array_buffer->data;
    }
    JSClassID class_id = object->class_id;
    bool has_status = (class_id >= JS_CLASS_ITERATOR_CONCAT && class_id <= JS_CLASS_REGEXP_STRING_ITERATOR) ||
                      class_id == JS_CLASS_PROXY || class_id == JS_CLASS_DISPOSABLE_STACK ||
                      class_id == JS_CLASS_ASYNC_DISPOSABLE_STACK;
    *length = has_status && object->u.opaque ? js_malloc_usable_size(context, object->u.opaque) : 0;
    return object->u.opaque;
}
