// The source text of functions. QuickJS copies it for each one, and so again for each level of nesting,
// which took a third of a bundle's module. The functions of a file instead refer to one copy of it.

typedef struct SourceFile {
    struct SourceFile *next;
    size_t length;
    char text[];
} SourceFile;

static SourceFile *source_files;

// Returns a permanent copy of `text`, which ends with a zero.
const char *retain_source_file(JSContext *context, const char *text, size_t length)
{
    SourceFile *file = js_mallocz(context, sizeof(SourceFile) + length + 1);
    *file = (SourceFile){source_files, length};
    source_files = file;
    return memcpy(file->text, text, length);
}

static bool is_in_source_file(const char *text)
{
    SourceFile *file = source_files;
    while (file && (uintptr_t)(text - file->text) >= file->length)
        file = file->next;
    return file != NULL;
}

static char *copy_source(JSContext *context, const char *text, size_t length)
{
    return is_in_source_file(text) ? (char *)text : js_strndup(context, text, length);
}

static void free_source(JSRuntime *runtime, char *text)
{
    if (text && !is_in_source_file(text))
        js_free_rt(runtime, text);
}

// The functions of the runtime keep no source, which would take a tenth of the least memory.
static void strip_runtime_source(JSContext *context, JSFunctionBytecode *code, JSAtom path)
{
    char buffer[ATOM_GET_STR_BUF_SIZE];
    if (js__strstart(JS_AtomGetStr(context, buffer, sizeof(buffer), path), "veract:", NULL)) {
        free_source(context->rt, code->source);
        code->source = NULL;
    }
}
