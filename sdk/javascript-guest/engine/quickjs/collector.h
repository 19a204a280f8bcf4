// Bounds the work of the cycle collector. A collection that needs more fuel than a call has would fail,
// and start again in every later call (journal/decisions/javascript-collector.md).
//
// The collector therefore sees only the young objects, which are those in `gc_obj_list`, and only as many
// as a share of the fuel pays for. Older ones are freed by their reference counts alone.

#define MIN_COLLECTION_INTERVAL_BYTES (128 << 10)
#define LOW_MEMORY_INTERVAL_BYTES (16 << 10)
#define MAX_YOUNG_BYTES (4 << 20)
// The unit of work is one reference. An object counts as this many, besides its own.
#define OBJECT_WORK 8
// A unit takes up to about 128 fuel. A collection may do one for this much of the process's fuel.
#define FUEL_PER_YOUNG_UNIT 512
#define FUEL_PER_OLD_UNIT 2048
// Skipping this many numbers of an array is one unit.
#define PRIMITIVES_PER_UNIT 8
#define MAX_WORK (3 << 19)
// What `malloc` adds to a block, beyond the `MALLOC_OVERHEAD` that QuickJS counts.
#define UNCOUNTED_BLOCK_BYTES 4

// src/memory.rs defines these.
bool is_building(void);
uint64_t get_fuel_limit(void);
size_t get_heap_limit(void);

static struct list_head old_objects = LIST_HEAD_INIT(old_objects);
// Old objects without any reference, which a later collection frees.
static struct list_head unreferenced_objects = LIST_HEAD_INIT(unreferenced_objects);
// Likewise for ropes, each of which has the next one in place of its length.
static JSStringRope *unreferenced_ropes;
static size_t old_byte_count;
static size_t remaining_free_work;

static size_t estimate_work(JSGCObjectHeader *header)
{
    if (JS_GC_TYPE(header) != JS_GC_OBJ_TYPE_JS_OBJECT)
        return OBJECT_WORK;
    JSObject *object = (JSObject *)header;
    size_t work = OBJECT_WORK + object->shape->prop_count;
    if (object->class_id == JS_CLASS_ARRAY || object->class_id == JS_CLASS_ARGUMENTS)
        return work + (object->fast_array ? object->u.array.count : 0);
    bool is_collection = object->class_id >= JS_CLASS_MAP && object->class_id <= JS_CLASS_WEAKSET;
    return work + (is_collection && object->u.map_state ? 4 * object->u.map_state->record_count : 0);
}

static void move_object(struct list_head *link, struct list_head *list)
{
    list_del(link);
    list_add_tail(link, list);
}

// Makes the young objects up to and including `last` old, in constant time.
static void promote_objects(JSRuntime *runtime, struct list_head *last)
{
    struct list_head *young = &runtime->gc_obj_list, *first = young->next;
    if (last == young)
        return;
    young->next = last->next;
    last->next->prev = young;
    first->prev = old_objects.prev;
    old_objects.prev->next = first;
    last->next = &old_objects;
    old_objects.prev = last;
}

// Promotes all but the newest objects that `max_work` suffices for, and returns the work for those.
static size_t limit_young_objects(JSRuntime *runtime, size_t max_work)
{
    size_t total_work = 0;
    struct list_head *link, *previous;
    list_for_each_prev_safe(link, previous, &runtime->gc_obj_list) {
        size_t work = estimate_work(list_entry(link, JSGCObjectHeader, link));
        if (work > max_work / 2) {
            move_object(link, &old_objects);
            work = OBJECT_WORK;
        } else if (total_work + work > max_work) {
            promote_objects(runtime, link);
            break;
        }
        total_work += work;
    }
    return total_work;
}

// During a collection, frees an old object that only a cycle referred to. Young garbage has its mark.
static void free_with_cycles(JSRuntime *runtime, JSGCObjectHeader *object)
{
    if (runtime->gc_phase != JS_GC_PHASE_REMOVE_CYCLES || JS_GC_MARK(object))
        return;
    size_t work = estimate_work(object);
    JS_GC_MARK(object) = work <= remaining_free_work;
    remaining_free_work -= JS_GC_MARK(object) ? work : 0;
    move_object(&object->link, JS_GC_MARK(object) ? &runtime->tmp_obj_list : &unreferenced_objects);
}

// Returns whether a later collection frees `rope`, whose parts can be many.
static bool postpone_rope(JSRuntime *runtime, JSStringRope *rope)
{
    if (runtime->gc_phase != JS_GC_PHASE_REMOVE_CYCLES)
        return false;
    if (remaining_free_work >= OBJECT_WORK) {
        remaining_free_work -= OBJECT_WORK;
        return false;
    }
    rope->len = (uintptr_t)unreferenced_ropes;
    unreferenced_ropes = rope;
    return true;
}

static void gc_free_cycles(JSRuntime *runtime);
static void map_delete_record(JSRuntime *runtime, JSMapState *map, JSMapRecord *record);

// Removes as many items of an unreferenced object as the remaining work allows.
static void remove_items(JSRuntime *runtime, JSObject *object)
{
    if (object->class_id == JS_CLASS_ARRAY && object->fast_array) {
        while (object->u.array.count > 0 && remaining_free_work > 0) {
            uint32_t index = --object->u.array.count;
            JSValue item = object->u.array.u.values[index];
            remaining_free_work -= JS_VALUE_HAS_REF_COUNT(item) || index % PRIMITIVES_PER_UNIT == 0;
            JS_FreeValueRT(runtime, item);
        }
    } else if (object->class_id == JS_CLASS_MAP || object->class_id == JS_CLASS_SET) {
        JSMapState *map = object->u.map_state;
        while (map && map->record_count > 0 && remaining_free_work >= OBJECT_WORK) {
            remaining_free_work -= OBJECT_WORK;
            map_delete_record(runtime, map, list_entry(map->records.next, JSMapRecord, link));
        }
    }
}

// Continues what was postponed. An object whose properties alone exceed `max_work` stays until an upgrade.
static void free_unreferenced_objects(JSRuntime *runtime, size_t max_work)
{
    while (remaining_free_work >= OBJECT_WORK && (unreferenced_ropes || !list_empty(&unreferenced_objects))) {
        init_list_head(&runtime->tmp_obj_list);
        runtime->gc_phase = JS_GC_PHASE_REMOVE_CYCLES;
        if (unreferenced_ropes) {
            JSStringRope *rope = unreferenced_ropes;
            unreferenced_ropes = (JSStringRope *)(uintptr_t)rope->len;
            JS_REF_COUNT(rope) = 1;
            JS_FreeValueRT(runtime, JS_MKPTR(JS_TAG_STRING_ROPE, rope));
        } else {
            JSGCObjectHeader *object = list_entry(unreferenced_objects.next, JSGCObjectHeader, link);
            if (estimate_work(object) > remaining_free_work && JS_GC_TYPE(object) == JS_GC_OBJ_TYPE_JS_OBJECT)
                remove_items(runtime, (JSObject *)object);
            size_t work = estimate_work(object);
            if (work <= remaining_free_work) {
                free_with_cycles(runtime, object);
            } else if (work > max_work && remaining_free_work >= OBJECT_WORK) {
                move_object(&object->link, &old_objects);
                remaining_free_work -= OBJECT_WORK;
            } else {
                remaining_free_work = 0;
            }
        }
        gc_free_cycles(runtime);
    }
}

size_t count_heap_bytes(JSRuntime *runtime)
{
    return runtime->malloc_state.malloc_size + UNCOUNTED_BLOCK_BYTES * runtime->malloc_state.malloc_count;
}

static size_t count_young_bytes(JSRuntime *runtime)
{
    size_t heap_bytes = runtime->malloc_state.malloc_size;
    return heap_bytes - min_uint32(old_byte_count, heap_bytes);
}

// Makes every object old. The next allocation starts a collection, which reads the process's limits.
void promote_all_objects(JSRuntime *runtime)
{
    promote_objects(runtime, runtime->gc_obj_list.prev);
    old_byte_count = runtime->malloc_state.malloc_size;
    runtime->remaining_allocation_count = 0;
}

// Collects the cycles of young objects. The survivors become old if they are many.
no_inline void collect_young_cycles(JSRuntime *runtime)
{
    if (is_building()) {
        remaining_free_work = runtime->remaining_allocation_count = SIZE_MAX;
        JS_RunGC(runtime);
        runtime->malloc_gc_threshold = 2 * runtime->malloc_state.malloc_size;
        return;
    }
    uint64_t fuel = get_fuel_limit();
    size_t max_work = min_int64(fuel / FUEL_PER_YOUNG_UNIT, MAX_WORK);
    size_t max_free_work = remaining_free_work = min_int64(fuel / FUEL_PER_OLD_UNIT, MAX_WORK);
    limit_young_objects(runtime, max_work);
    JS_RunGC(runtime);
    free_unreferenced_objects(runtime, max_free_work);

    JSMallocState *heap = &runtime->malloc_state;
    size_t used_bytes = count_heap_bytes(runtime);
    size_t limit_bytes = max_uint32(get_heap_limit(), used_bytes);
    size_t max_interval = max_uint32(LOW_MEMORY_INTERVAL_BYTES, (limit_bytes - used_bytes) / 2);
    old_byte_count = min_uint32(old_byte_count, heap->malloc_size);
    // Near the memory limit collections are frequent, so they must not scan the same objects each time.
    if (count_young_bytes(runtime) > min_uint32(MAX_YOUNG_BYTES / 16, max_interval) * 16 ||
        limit_young_objects(runtime, max_work) > max_work / 2)
        promote_all_objects(runtime);
    size_t interval = max_uint32(MIN_COLLECTION_INTERVAL_BYTES, count_young_bytes(runtime));
    runtime->malloc_gc_threshold = heap->malloc_size + min_uint32(interval, max_interval);
    runtime->remaining_allocation_count = max_work / (4 * OBJECT_WORK);
}

// Runs before each allocation of an object. Objects that replace freed ones add no bytes, so it also
// counts them.
static void collect_if_due(JSRuntime *runtime)
{
    size_t heap_bytes = runtime->malloc_state.malloc_size;
    if (runtime->remaining_allocation_count-- == 0 || heap_bytes > runtime->malloc_gc_threshold) {
        collect_young_cycles(runtime);
    } else if (runtime->malloc_gc_threshold - heap_bytes > MIN_COLLECTION_INTERVAL_BYTES) {
        // The threshold falls with the heap.
        size_t interval = max_uint32(MIN_COLLECTION_INTERVAL_BYTES, count_young_bytes(runtime));
        runtime->malloc_gc_threshold = min_uint32(runtime->malloc_gc_threshold, heap_bytes + interval);
    }
}
