terraform {
  required_providers {
    aws = { source = "registry.terraform.io/hashicorp/aws" }
  }
}

variable "endpoint" {}
variable "package" {}
variable "release" {}

provider "aws" {
  skip_credentials_validation = true
  skip_metadata_api_check     = true
  skip_requesting_account_id  = true
  endpoints {
    lambda = var.endpoint
    iam    = var.endpoint
    sts    = var.endpoint
  }
}

resource "aws_lambda_function" "shop" {
  function_name                  = "shop"
  description                    = "Release ${var.release}"
  role                           = "arn:aws:iam::123456789012:role/ignored"
  runtime                        = "python3.13"
  handler                        = "app.handler"
  filename                       = var.package
  source_code_hash               = filebase64sha256(var.package)
  publish                        = true
  reserved_concurrent_executions = 2 + var.release
  tags                           = { "release-${var.release}" = "yes" }
  logging_config {
    log_format = "Text"
  }
  snap_start {
    apply_on = "PublishedVersions"
  }
  environment {
    variables = { RELEASE = var.release }
  }
}

resource "aws_lambda_alias" "live" {
  name             = "live"
  description      = "What buyers get"
  function_name    = aws_lambda_function.shop.function_name
  function_version = aws_lambda_function.shop.version
}

# burst has one URL setting for a function, so the URL of an alias needs this one, with the same cors.
resource "aws_lambda_function_url" "shop" {
  function_name      = aws_lambda_function.shop.function_name
  authorization_type = "NONE"
  cors {
    allow_origins = ["https://release-${var.release}.test"]
    allow_methods = ["*"]
  }
}

resource "aws_lambda_function_url" "live" {
  depends_on         = [aws_lambda_function_url.shop]
  function_name      = aws_lambda_function.shop.function_name
  qualifier          = aws_lambda_alias.live.name
  authorization_type = "NONE"
  cors {
    allow_origins = ["https://release-${var.release}.test"]
    allow_methods = ["*"]
  }
}

output "url" {
  value = aws_lambda_function_url.live.function_url
}
