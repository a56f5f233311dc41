// What a reader left out of another program's file, or had to guess.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace harborline {

class Account {
 public:
  // `cause` is the program's own sentence. `instance` is from the file: a value, or the name of a thing.
  void note(std::string_view cause, std::string_view instance);

  // A line for each cause, with its commonest instances.
  std::string text(std::string_view file) const;

 private:
  std::map<std::string, std::map<std::string, std::size_t>> counts_;
};

}  // namespace harborline
