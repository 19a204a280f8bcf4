// What the engine needs beyond the public API of QuickJS. src/internals.rs declares these functions.

#define PRIVATE_PROPERTY_FLAG 64
#define INTEGER_LIMB_COUNT 5

// The C library defines `abort` and `send` too, and only C can give an import another symbol name.
__attribute__((import_module("veract"), import_name("abort")))
_Noreturn void import_abort(const uint8_t *pointer, size_t length);
__attribute__((import_module("veract"), import_name("send")))
void import_send(const uint8_t *target, const uint8_t *pointer, size_t length);

void abort_call(const uint8_t *pointer, size_t length) { import_abort(pointer, length); }

void send_message(const uint8_t *target, const uint8_t *pointer, size_t length)
{
    import_send(target, pointer, length);
}

static void append_item(JSContext *context, JSValue list, JSValue item)
{
    JS_SetPropertyUint32(context, list, JS_VALUE_GET_OBJ(list)->u.array.count, item);
}

// Returns the key, value and flags of each own property, private ones included, without running a
// getter. It omits the elements of a dense or typed array.
JSValue list_properties(JSContext *context, JSValue value)
{
    JSValue list = JS_NewArray(context);
    JSObject *object = JS_VALUE_GET_OBJ(value);
    for (int index = 0; index < object->shape->prop_count; index++) {
        JSShapeProperty property = get_shape_prop(object->shape)[index];
        if (property.atom == JS_ATOM_NULL)
            continue;
        bool is_data = (property.flags & JS_PROP_TMASK) == JS_PROP_NORMAL;
        bool is_private = JS_AtomGetKind(context, property.atom) == JS_ATOM_KIND_PRIVATE;
        append_item(context, list, JS_AtomToValue(context, property.atom));
        append_item(context, list, is_data ? js_dup(object->prop[index].u.value) : JS_UNDEFINED);
        append_item(context, list, js_int32(property.flags | (is_private ? PRIVATE_PROPERTY_FLAG : 0)));
    }
    return list;
}

// Returns the number of array elements that `list_properties` omits.
uint32_t count_dense_elements(JSValue value)
{
    JSObject *object = JS_VALUE_GET_OBJ(value);
    return object->class_id == JS_CLASS_ARRAY && object->fast_array ? object->u.array.count : 0;
}

// Returns the module name, name and value of each top-level variable.
JSValue list_variables(JSContext *context)
{
    JSValue list = JS_NewArray(context);
    struct list_head *link;
    list_for_each(link, &context->loaded_modules) {
        JSModuleDef *module = list_entry(link, JSModuleDef, link);
        if (!JS_IsObject(module->func_obj))
            continue;
        JSObject *function = JS_VALUE_GET_OBJ(module->func_obj);
        JSFunctionBytecode *code = function->u.func.function_bytecode;
        for (int index = 0; index < code->closure_var_count; index++) {
            if (code->closure_var[index].closure_type != JS_CLOSURE_MODULE_DECL)
                continue;
            JSValue value = *function->u.func.var_refs[index]->pvalue;
            append_item(context, list, JS_AtomToString(context, module->module_name));
            append_item(context, list, JS_AtomToString(context, code->closure_var[index].var_name));
            append_item(context, list, JS_IsUninitialized(value) ? JS_UNDEFINED : js_dup(value));
        }
    }
    return list;
}

// Returns a plain object with the properties of `template`, all undefined, and its slots in `values`.
JSValue create_object_like(JSContext *context, JSValue template, JSValue **values)
{
    JSShape *shape = JS_VALUE_GET_OBJ(template)->shape;
    JSValue value = JS_NewObjectFromShape(context, js_dup_shape(shape), JS_CLASS_OBJECT, NULL);
    static_assert(sizeof(JSProperty) == sizeof(JSValue), "a property is one value");
    *values = &JS_VALUE_GET_OBJ(value)->prop->u.value;
    for (int index = 0; index < shape->prop_count; index++)
        (*values)[index] = JS_UNDEFINED;
    return value;
}

// Writes the BigInt `value` in two's complement. Returns false if it needs more limbs.
bool read_bigint(JSValue value, uint32_t limbs[INTEGER_LIMB_COUNT])
{
    JSBigIntBuf buffer;
    JSBigInt *integer = JS_VALUE_GET_TAG(value) == JS_TAG_SHORT_BIG_INT
                            ? js_bigint_set_short(&buffer, value)
                            : JS_VALUE_GET_PTR(value);
    for (uint32_t index = 0; index < INTEGER_LIMB_COUNT; index++)
        limbs[index] = index < integer->len ? integer->tab[index] : -js_bigint_sign(integer);
    return integer->len <= INTEGER_LIMB_COUNT;
}

JSValue create_bigint(JSContext *context, const uint32_t limbs[INTEGER_LIMB_COUNT])
{
    JSBigInt *integer = js_bigint_new(context, INTEGER_LIMB_COUNT);
    memcpy(integer->tab, limbs, INTEGER_LIMB_COUNT * sizeof(uint32_t));
    return JS_CompactBigInt(context, js_bigint_normalize(context, integer));
}
