#pragma once

#include <algorithm>
#include <string>

namespace harborline::schema {

// The fields of a parsed message that its schema lacks, as bytes for MergeFromString. The lite runtime has no
// call for them, but writes them last and in order. So they are what follows one that is put in first.
template <class Message>
std::string unknown_fields_of(const Message& message) {
  const auto after_marker = [&](char value) {
    Message marked;
    marked.MergeFromString(std::string("\xF8\xFF\xFF\xFF\x0F") + value);  // The highest field number.
    marked.MergeFrom(message);
    return marked.SerializeAsString();
  };
  const std::string one = after_marker(1);
  const std::string other = after_marker(2);
  return {std::ranges::mismatch(one, other).in1 + 1, one.end()};
}

}  // namespace harborline::schema
