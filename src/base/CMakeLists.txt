quorate_layer(base lib::absl)
# The tests replace some of these objects with their own.
set_target_properties(quorate_base PROPERTIES UNITY_BUILD OFF)
