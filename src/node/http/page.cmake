# Defines page_files() of page.h.
set(type.html text/html)
set(type.css text/css)
set(type.js text/javascript)

file(GLOB files CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/page/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
set(rows "")
foreach(file ${files})
  cmake_path(GET file FILENAME name)
  cmake_path(GET file EXTENSION extension)
  file(READ ${file} text)
  string(APPEND rows "{\"${name}\", \"${type${extension}}\", R\"page(${text})page\"},\n")
endforeach()

file(CONFIGURE OUTPUT page.cpp @ONLY CONTENT [[
#include "node/http/page.h"
namespace quorate::node::http {
constexpr PageFile kFiles[] = {@rows@};
std::span<const PageFile> page_files() { return kFiles; }
}
]])
target_sources(quorate_node PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/page.cpp)
