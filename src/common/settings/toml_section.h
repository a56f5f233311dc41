#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <set>
#include <span>
#include <string>

#include "base/error.h"

namespace harborline {

// Throws Error, naming the source and the line.
toml::table parse_toml(std::string_view text, const std::string& source);

// Reads one TOML table. An absent key leaves its value alone, letter case doesn't matter, and every fault
// is an Error that names the file and line.
class TomlSection {
 public:
  // Hands the table to `read`, and then refuses any key that it didn't ask for: a misspelt one would
  // pass unnoticed.
  static void read_all(const toml::table& table, auto&& read) {
    TomlSection section(table);
    read(section);
    section.refuse_unread();
  }

  template <class Number>
  void number(std::string_view key, Number& value, double low, double high) {
    if (const toml::node* node = find(key)) value = as_number<Number>(*node, key, low, high);
  }
  template <class Number>
  void numbers(std::string_view key, std::vector<Number>& values, double low, double high) {
    const toml::node* list = find(key);
    if (list) values.clear();
    for (const toml::node* node : items_of(list)) values.push_back(as_number<Number>(*node, key, low, high));
  }

  // The names are in the order of the enum's values.
  template <class Enum>
  void choice(std::string_view key, Enum& value, std::span<const std::string_view> names) {
    if (const toml::node* node = find(key)) value = static_cast<Enum>(index_among(*node, key, names));
  }

  void flag(std::string_view key, bool& value);
  void text(std::string_view key, std::string& value);
  std::vector<std::string> texts(std::string_view key);
  // Files that must be readable. A relative name starts from the TOML file's folder.
  void file(std::string_view key, std::filesystem::path& value);
  std::vector<std::filesystem::path> files(std::string_view key);

  void table(std::string_view key, auto&& read) {
    if (const toml::node* node = find(key)) read_all(as_table(*node, key), read);
  }
  // Returns whether the key was there, even with an empty list.
  bool tables(std::string_view key, auto&& read) {
    const toml::node* list = find(key);
    for (const toml::node* node : items_of(list)) read_all(as_table(*node, key), read);
    return list != nullptr;
  }

  void require(bool holds, std::string_view cause) const {
    if (!holds) refuse(table_, cause);
  }
  // A key that is missing is named only after any unknown one, which may be its misspelling.
  void demand(std::string_view key, bool is_given) {
    if (!is_given) missing_ = key;
  }

 private:
  explicit TomlSection(const toml::table& table) : table_(table) {}

  template <class Number>
  static Number as_number(const toml::node& node, std::string_view key, double low, double high) {
    const double given = node.value<double>().value_or(NAN);
    if (!(given >= low && given <= high) || (std::is_integral_v<Number> && given != std::floor(given))) {
      refuse(node, fmt::format("{} must be a {}number from {} to {}", key,
                               std::is_integral_v<Number> ? "whole " : "", low, high));
    }
    return static_cast<Number>(given);
  }

  const toml::node* find(std::string_view key);
  static std::vector<const toml::node*> items_of(const toml::node* node);
  void refuse_unread() const;
  static std::size_t index_among(const toml::node& node, std::string_view key,
                                 std::span<const std::string_view> names);
  static const toml::table& as_table(const toml::node& node, std::string_view key);
  static std::string as_text(const toml::node& node, std::string_view key);
  static std::filesystem::path as_file(const toml::node& node, std::string_view key);
  [[noreturn]] static void refuse(const toml::node& node, std::string_view cause);

  const toml::table& table_;
  std::set<const toml::node*> read_;
  std::vector<std::string_view> known_;
  std::string_view missing_;
};

}  // namespace harborline
