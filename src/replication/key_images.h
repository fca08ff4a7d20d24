// The dataset's part in L8: it knows which keys a reader could rebuild from the stream alone, with no earlier
// data, and it describes the others whole.
#pragma once

#include <string>
#include <string_view>

namespace quorate::replication {

// A key is *owed* from a change that depends on its earlier value until its image is complete. Names are
// opaque, and lists of them can be joined. It is destroyed before Dataset::clear() is called.
class KeyImages {
 public:
  virtual ~KeyImages() = default;

  // Takes entries that the dataset has applied, and appends the names of the keys that they make owed. False
  // if they are malformed.
  virtual bool note(std::string_view entries, std::string& names) = 0;
  // For names that another copy has given.
  virtual void owe(std::string_view names) = 0;
  virtual bool owes() const = 0;
  // Appends entries of roughly `budget` bytes at most. Applied where the stream now ends, they and the later
  // ones replace each owed key with its value, as a snapshot's pieces do.
  virtual void describe(std::string& image, std::size_t budget) = 0;
};

}  // namespace quorate::replication
