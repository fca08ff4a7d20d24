// jemalloc reads its settings from this variable.
//   oversize_threshold, background_thread: freed memory goes back to the kernel on a thread of its own.
//     Otherwise whoever frees the last piece of a large run pays for all of it, up to 100 ms.
//   dirty_decay_ms: it goes back within a second, not ten.
//   slab_sizes: these classes would get slabs of one page, whose records add 3% to the memory in them.
extern "C" {
const char* malloc_conf =
    "oversize_threshold:0,background_thread:true,max_background_threads:1,dirty_decay_ms:1000,"
    "slab_sizes:64-64:4|128-128:4|256-256:4|512-512:4";
}
