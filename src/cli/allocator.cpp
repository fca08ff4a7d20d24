// jemalloc reads its settings from this variable.
//   oversize_threshold, background_thread: freed memory goes back to the kernel on a thread of its own.
//     Otherwise whoever frees the last piece of a large run pays for all of it, up to 100 ms.
//   dirty_decay_ms: it goes back within a second, not ten.
extern "C" {
const char* malloc_conf =
    "oversize_threshold:0,background_thread:true,max_background_threads:1,dirty_decay_ms:1000";
}
