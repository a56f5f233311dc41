// A secret on disk: "harborline-<kind>-1", then base64 of its encoding and a checksum. Text survives being
// pasted and mailed. The kind ("authority", "node", "vehicle") keeps one secret from being taken for another.
#pragma once

#include <filesystem>

#include "base/codec.h"
#include "base/error.h"

namespace harborline::wire {

// Replaces the file whole, synced, and readable by its owner alone.
void write_key_bytes(const std::filesystem::path& path, std::string_view kind, Bytes content);
Bytes read_key_bytes(const std::filesystem::path& path, std::string_view kind);
// Whether there is a file that has this kind's label.
bool is_key_file(const std::filesystem::path& path, std::string_view kind);

void write_key_file(const std::filesystem::path& path, std::string_view kind, const auto& secret) {
  write_key_bytes(path, kind, encode(secret));
}

template <class Secret>
Secret read_key_file(const std::filesystem::path& path, std::string_view kind) {
  auto secret = decode<Secret>(read_key_bytes(path, kind));
  if (!secret) throw Error("{}: the {} key is malformed", path.string(), kind);
  return std::move(*secret);
}

}  // namespace harborline::wire
