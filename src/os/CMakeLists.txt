quorate_layer(os quorate_base Threads::Threads)
# It includes the kernel's own TCP header, which clashes with the C library's.
set_source_files_properties(tcp_info.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
