// Bounds the work of the cycle collector. A collection of a whole large heap would need more fuel than
// a message has, fail, and start again in every later message (journal/decisions/javascript-engine.md).
//
// The collector therefore sees only the young objects, which are those in `gc_obj_list`. Older ones are
// freed by their reference counts alone.

#define MIN_COLLECTION_INTERVAL_BYTES (128 << 10)
#define MAX_YOUNG_BYTES (4 << 20)

static struct list_head old_objects = LIST_HEAD_INIT(old_objects);
static size_t old_byte_count;

// Collects the cycles of young objects. The survivors become old if `should_promote`, or if they are many.
void collect_young_cycles(JSRuntime *runtime, bool should_promote)
{
    JS_RunGC(runtime);
    size_t heap_bytes = runtime->malloc_state.malloc_size;
    old_byte_count = min_uint32(old_byte_count, heap_bytes);
    if (should_promote || heap_bytes - old_byte_count > MAX_YOUNG_BYTES) {
        while (!list_empty(&runtime->gc_obj_list)) {
            struct list_head *link = runtime->gc_obj_list.next;
            list_del(link);
            list_add_tail(link, &old_objects);
        }
        old_byte_count = heap_bytes;
    }
    runtime->malloc_gc_threshold =
        heap_bytes + max_uint32(MIN_COLLECTION_INTERVAL_BYTES, heap_bytes - old_byte_count);
}

// During a collection, frees an old object that only a cycle referred to. Young garbage has its mark.
static void free_with_cycles(JSRuntime *runtime, JSGCObjectHeader *object)
{
    if (runtime->gc_phase == JS_GC_PHASE_REMOVE_CYCLES && !JS_GC_MARK(object)) {
        JS_GC_MARK(object) = 1;
        list_del(&object->link);
        list_add_tail(&object->link, &runtime->tmp_obj_list);
    }
}
