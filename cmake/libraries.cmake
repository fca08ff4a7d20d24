# Debian's libraries, linked statically so that the executable needs only glibc.
find_package(Threads REQUIRED)
add_compile_definitions(SPDLOG_FMT_EXTERNAL XXH_INLINE_ALL)

# Defines lib::NAME from static archives, which may refer to each other in any order.
function(static_library name)
  set(archives "")
  foreach(archive ${ARGN})
    find_library(archive_${archive} NAMES lib${archive}.a REQUIRED)
    list(APPEND archives ${archive_${archive}})
  endforeach()
  list(JOIN archives "," group)
  add_library(lib::${name} INTERFACE IMPORTED GLOBAL)
  target_link_libraries(lib::${name} INTERFACE "$<LINK_GROUP:RESCAN,${group}>" ${CMAKE_DL_LIBS})
endfunction()

static_library(absl absl_raw_hash_set absl_hash absl_city absl_low_level_hash absl_hashtablez_sampler
               absl_exponential_biased absl_strings absl_strings_internal absl_int128 absl_throw_delegate
               absl_raw_logging_internal absl_base absl_spinlock_wait absl_time absl_time_zone absl_civil_time)
static_library(jemalloc jemalloc_pic)
static_library(openssl ssl crypto)
static_library(msgpack msgpackc)
static_library(uring uring)
static_library(zstd zstd)
