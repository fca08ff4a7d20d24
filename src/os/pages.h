// Memory straight from the kernel, in runs the size of one huge page. Any thread may call these.
#pragma once

#include <cstddef>

namespace quorate::os {

inline constexpr std::size_t kSmallPageBytes = 4 << 10;
inline constexpr std::size_t kHugePageBytes = 2 << 20;

// A run is kHugePageBytes, and aligned to that. Small pages become resident one by one, as they are touched.
// Throws std::bad_alloc.
void* take_small_pages();
// A huge page spares the processor most of its address translation. But the first touch of one can take many
// milliseconds, so another thread does that, from the first call on. Null if it has none ready.
void* take_huge_page();
// For a thread that serves no client: from now on it always gets a huge page, which it touches itself.
void touch_own_huge_pages();
// The other thread unmaps it.
void give_back_pages(void* run);

// Frees a page-aligned part of a run. It stays mapped, and the run consists of small pages from then on.
void release_pages(void* start, std::size_t size);

}  // namespace quorate::os
