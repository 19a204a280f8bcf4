// The queue of a traversal. A process may have no free memory for one, so it consists of the links that
// otherwise hold each object in a list of the collector. An object is in at most one queue at a time.

// In place of the previous link, an object in the queue has a number that the caller chooses.
#define QUEUED_FLAG 1

static struct list_head *get_link(JSValue value) { return &JS_VALUE_GET_OBJ(value)->header.link; }

// Appends `object` after `last`, which is undefined for the first. The queue holds a reference.
void enqueue_object(JSValue last, JSValue object, uint32_t number)
{
    struct list_head *link = get_link(js_dup(object));
    list_del(link);
    link->prev = (struct list_head *)(number << 1 | QUEUED_FLAG);
    link->next = NULL;
    if (JS_IsObject(last))
        get_link(last)->next = link;
}

// Returns the number of `object`, or -1 if it is in no queue.
int64_t find_queued_number(JSValue object)
{
    uintptr_t word = (uintptr_t)get_link(object)->prev;
    return word & QUEUED_FLAG ? (int64_t)(word >> 1) : -1;
}

// Returns the object after `object`, or undefined.
JSValue get_next_queued(JSValue object)
{
    struct list_head *next = get_link(object)->next;
    return next ? JS_MKPTR(JS_TAG_OBJECT, list_entry(next, JSGCObjectHeader, link)) : JS_UNDEFINED;
}

// Returns the objects from `first` on to the collector.
void release_queue(JSContext *context, JSValue first, bool is_young)
{
    while (JS_IsObject(first)) {
        JSValue next = get_next_queued(first);
        list_add_tail(get_link(first), is_young ? &context->rt->gc_obj_list : &old_objects);
        JS_FreeValue(context, first);
        first = next;
    }
}

// Returns a word of a flat string that is otherwise unused, and 0 at first. Only an export may write it,
// because the VM discards that call's memory.
uint32_t *get_string_mark(JSValue value)
{
    JSString *string = JS_VALUE_GET_STRING(value);
    return string->atom_type ? (uint32_t *)&string->first_weak_ref : &string->hash_next;
}
