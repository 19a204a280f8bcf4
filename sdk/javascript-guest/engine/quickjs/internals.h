// What the engine needs beyond the public API of QuickJS. src/internals.rs declares these functions.

#define PRIVATE_PROPERTY_FLAG 64
#define SYMBOL_PROPERTY_FLAG 128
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

// Makes every atom so far permanent, like the predefined ones.
void pin_atoms(JSRuntime *runtime)
{
    for (int index = JS_ATOM_END; index < runtime->atom_size; index++) {
        JSAtomStruct *atom = runtime->atom_array[index];
        if (!atom_is_free(atom)) {
            JS_REF_COUNT(atom)++;
            pinned_atom_count = index + 1;
        }
    }
    // A new atom must not take a pinned index, so those leave the free list.
    runtime->atom_free_index = 0;
    for (int index = runtime->atom_size - 1; index >= pinned_atom_count; index--) {
        runtime->atom_array[index] = atom_set_free(runtime->atom_free_index);
        runtime->atom_free_index = index;
    }
}

static void append_item(JSContext *context, JSValue list, JSValue item)
{
    JS_SetPropertyUint32(context, list, JS_VALUE_GET_OBJ(list)->u.array.count, item);
}

typedef void Visitor(void *closure, JSValue value, JSAtom name, uint8_t flags);

static void visit_shape(JSContext *context, JSObject *object, Visitor *visit, void *closure)
{
    for (int index = 0; index < object->shape->prop_count; index++) {
        JSShapeProperty property = get_shape_prop(object->shape)[index];
        if (property.atom == JS_ATOM_NULL)
            continue;
        JSAtomKindEnum kind = JS_AtomGetKind(context, property.atom);
        int key_flag = kind == JS_ATOM_KIND_PRIVATE ? PRIVATE_PROPERTY_FLAG
                       : kind == JS_ATOM_KIND_SYMBOL ? SYMBOL_PROPERTY_FLAG : 0;
        bool is_data = (property.flags & JS_PROP_TMASK) == JS_PROP_NORMAL;
        visit(closure, is_data ? object->prop[index].u.value : JS_UNDEFINED, property.atom,
              property.flags | key_flag);
    }
}

// Visits each own property, private ones included, without running a getter. It omits the elements of a
// dense or typed array, and the properties of a function, which are code.
void visit_properties(JSContext *context, JSValue value, Visitor *visit, void *closure)
{
    if (JS_IsObject(value) && !JS_IsFunction(context, value))
        visit_shape(context, JS_VALUE_GET_OBJ(value), visit, closure);
}

static void visit_records(JSObject *collection, bool has_values, Visitor *visit, void *closure)
{
    struct list_head *link;
    list_for_each(link, &collection->u.map_state->records) {
        JSMapRecord *record = list_entry(link, JSMapRecord, link);
        if (record->empty)
            continue;
        visit(closure, record->key, JS_ATOM_NULL, 0);
        if (has_values)
            visit(closure, record->value, JS_ATOM_NULL, 0);
    }
}

// Visits the elements of a dense array or a set, or the keys and values of a map.
void visit_items(JSContext *context, JSValue value, Visitor *visit, void *closure)
{
    JSClassID class_id = JS_GetClassID(value);
    JSObject *object = JS_VALUE_GET_OBJ(value);
    if (class_id == JS_CLASS_ARRAY && object->fast_array) {
        for (uint32_t index = 0; index < object->u.array.count; index++)
            visit(closure, object->u.array.u.values[index], JS_ATOM_NULL, 0);
    } else if (class_id == JS_CLASS_MAP || class_id == JS_CLASS_SET) {
        visit_records(object, class_id == JS_CLASS_MAP, visit, closure);
    }
}

typedef struct {
    JSContext *context;
    JSValue list;
} PropertyList;

static void append_property(void *closure, JSValue value, JSAtom name, uint8_t flags)
{
    PropertyList *properties = closure;
    append_item(properties->context, properties->list, JS_AtomToValue(properties->context, name));
    append_item(properties->context, properties->list, js_dup(value));
    append_item(properties->context, properties->list, js_int32(flags));
}

// Returns the key, value and flags of each own property.
JSValue list_properties(JSContext *context, JSValue object)
{
    PropertyList properties = {context, JS_NewArray(context)};
    visit_shape(context, JS_VALUE_GET_OBJ(object), append_property, &properties);
    return properties.list;
}

// `value` is an object, a symbol or a string.
int count_references(JSValue value) { return JS_REF_COUNT(JS_VALUE_GET_PTR(value)); }

// Returns one of the two strings that a rope concatenates, borrowed.
JSValue get_rope_part(JSValue rope, bool is_right)
{
    return is_right ? JS_VALUE_GET_STRING_ROPE(rope)->right : JS_VALUE_GET_STRING_ROPE(rope)->left;
}

// Takes both references.
JSValue concatenate_strings(JSContext *context, JSValue left, JSValue right)
{
    return JS_ConcatString(context, left, right);
}

// Returns the source of a function and sets its `length`, which is 0 for any other value.
const char *get_function_source(JSValue value, size_t *length)
{
    bool has_bytecode = js_class_has_bytecode(JS_GetClassID(value));
    JSFunctionBytecode *code = has_bytecode ? JS_VALUE_GET_OBJ(value)->u.func.function_bytecode : NULL;
    *length = code && code->source ? code->source_len : 0;
    return code ? code->source : NULL;
}

// Returns whether `value` is a class that itself declares a private instance field.
bool defines_private_field(JSValue value)
{
    if (!js_class_has_bytecode(JS_GetClassID(value)))
        return false;
    JSObject *constructor = JS_VALUE_GET_OBJ(value);
    JSFunctionBytecode *code = constructor->u.func.function_bytecode;
    for (int index = 0; !code->has_prototype && index < code->closure_var_count; index++) {
        if (code->closure_var[index].var_name != JS_ATOM_class_fields_init)
            continue;
        JSValue initializer = *constructor->u.func.var_refs[index]->pvalue;
        if (!js_class_has_bytecode(JS_GetClassID(initializer)))
            return false;
        code = JS_VALUE_GET_OBJ(initializer)->u.func.function_bytecode;
        const uint8_t *opcode = code->byte_code_buf, *end = opcode + code->byte_code_len;
        while (opcode < end && *opcode != OP_define_private_field)
            opcode += short_opcode_info(*opcode).size;
        return opcode < end;
    }
    return false;
}

// Returns the target and the handler of a proxy, or undefined.
JSValue list_proxy_parts(JSContext *context, JSValue value)
{
    JSProxyData *proxy = JS_GetOpaque(value, JS_CLASS_PROXY);
    if (!proxy)
        return JS_UNDEFINED;
    JSValue list = JS_NewArray(context);
    append_item(context, list, js_dup(proxy->target));
    append_item(context, list, js_dup(proxy->handler));
    return list;
}

// Calls `function`, and returns the objects that it has created and that are still in use. It works only
// in a build, where no collection promotes an object.
JSValue list_created_objects(JSContext *context, JSValue function)
{
    JSRuntime *runtime = context->rt;
    JSValue list = JS_NewArray(context);
    collect_young_cycles(runtime);
    promote_all_objects(runtime);
    JSValue result = JS_Call(context, function, JS_UNDEFINED, 0, NULL);
    if (JS_IsException(result))
        return result;
    JS_FreeValue(context, result);
    collect_young_cycles(runtime);
    struct list_head *link;
    list_for_each(link, &runtime->gc_obj_list) {
        JSGCObjectHeader *header = list_entry(link, JSGCObjectHeader, link);
        if (JS_GC_TYPE(header) == JS_GC_OBJ_TYPE_JS_OBJECT)
            append_item(context, list, js_dup(JS_MKPTR(JS_TAG_OBJECT, header)));
    }
    return list;
}

// Returns a number that is equal for objects of the same built-in class and prototype.
uint64_t get_type_key(JSValue value)
{
    JSObject *object = JS_VALUE_GET_OBJ(value);
    return JS_IsObject(value) ? (uint64_t)object->class_id << 32 | (uintptr_t)object->shape->proto : 0;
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

// Returns the name and the `import.meta` of each module.
JSValue list_module_metadata(JSContext *context)
{
    JSValue list = JS_NewArray(context);
    struct list_head *link;
    list_for_each(link, &context->loaded_modules) {
        JSModuleDef *module = list_entry(link, JSModuleDef, link);
        append_item(context, list, JS_AtomToString(context, module->module_name));
        append_item(context, list, JS_GetImportMeta(context, module));
    }
    return list;
}

// The strings arrays of tagged templates are the only objects among a function's constants.
static void append_templates(JSContext *context, JSValue list, JSFunctionBytecode *code)
{
    for (int index = 0; index < code->cpool_count; index++) {
        JSValue constant = code->cpool[index];
        if (JS_IsObject(constant))
            append_item(context, list, js_dup(constant));
        else if (JS_VALUE_GET_TAG(constant) == JS_TAG_FUNCTION_BYTECODE)
            append_templates(context, list, JS_VALUE_GET_PTR(constant));
    }
}

// Returns the strings array of each tagged template in the modules.
JSValue list_templates(JSContext *context)
{
    JSValue list = JS_NewArray(context);
    struct list_head *link;
    list_for_each(link, &context->loaded_modules) {
        JSModuleDef *module = list_entry(link, JSModuleDef, link);
        if (JS_IsObject(module->func_obj))
            append_templates(context, list, JS_VALUE_GET_OBJ(module->func_obj)->u.func.function_bytecode);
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
