// The files of the status page, which the build copies from the folder `page` into the executable.
#pragma once

#include <span>
#include <string_view>

namespace quorate::node::http {

struct PageFile {
  std::string_view name;
  std::string_view type;
  std::string_view text;
};

std::span<const PageFile> page_files();

}  // namespace quorate::node::http
