#pragma once

#include <gmock/gmock.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/result.h"

namespace qfence {

// A temporary directory for images.
class ImageFixture : public testing::Test {
 protected:
  ImageFixture() { std::filesystem::create_directory(directory_); }
  ~ImageFixture() override {
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
  }

  // With backing_name, the file has the part of a qcow2 header that names it.
  std::string create_image(const std::string& name, const std::string& backing_name = "") const {
    const std::filesystem::path path = directory_ / name;
    std::filesystem::create_directories(path.parent_path());
    std::string header(64, '\0');
    if (!backing_name.empty()) {
      header.replace(0, 4, "QFI\xfb");
      header[15] = 64;
      header[19] = static_cast<char>(backing_name.size());
    }
    std::ofstream(path) << header << backing_name;
    return path;
  }

  static std::string make_xml(const std::string& path, const std::string& children = "") {
    return fmt::format(
        "<domain><name>db</name><devices><disk type='file'><driver type='qcow2'/><source "
        "file='{}'/><target dev='vda'/>{}</disk></devices></domain>",
        path, children);
  }

  static std::string get_message(const Status& status) {
    return status ? "" : status.error().message;
  }

  std::filesystem::path directory_ = fmt::format("{}images-{}", testing::TempDir(), ::getpid());
};

}  // namespace qfence
